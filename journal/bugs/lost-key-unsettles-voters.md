# One lost key version kept every key node from settling

External script: `known-lost_key_unsettles_voters`.

**Found by** a model-run check of the known issues.

**How it showed.** After a restore from a backup that lacked one tenant's newest key, no key node settled. A voter on a new
disk never got its vote, so the stop of one other voter stopped every tenant.

**Cause.** "Holds every key" was all or nothing, both for being settled and for the promotion to a vote.

**Fix.** From format 4, a voter is excused a version that every voter has reported as lacking. A destruction still needs the
tenant's own new keys, and `status` still names the lost one.

**On the way.** The same question decides whether a key node that has left may erase its files. It may have the last file of
the lost key, so that keeps the strict rule (`may_erase_keys`).

**Cost.** None.

**Test.** `a_key_that_every_voter_lacks_unsettles_none_but_lets_no_key_be_destroyed_or_erased` failed with the fix switched off, and passes. The script holds.
The fault run's `--backups` again waits for every node to settle before it runs a job past the lost version. At first it also demanded
that each serve S3, which failed on seed 451498: that probe writes for the tenant whose active key is lost.
