# A snapshot was spooled in the clear

External script: `catalog-snapshot_spooled_in_clear`.

**Found by** a model-run test that searched the image of a refilled node's disk.

**How it showed.** Names and metadata were on the device, though no file had them.

**Cause.** A follower keeps an arriving snapshot in an unlinked file, which had only a checksum. Its blocks were written back like any others.

**Fix.** Each spool is sealed with AES-256-GCM under a random key that stays in memory, and the tag replaces the checksum. The node's sealing key would have left out key nodes, and the time before that key arrives.

**Cost.** One pass of the cipher each way. No stored format changes, since no spool outlives its process.

**Test.** `a_spooled_snapshot_cannot_be_read_from_the_disk` failed before and passes now. The script demands format 3 exactly, and holds once it accepts a later one.
