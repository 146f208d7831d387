# Scattered deletes freed nothing on a full disk

External script: `store-deletes_free_nothing`. Found by a model-run test of the store.

**How it showed.** After every fourth object was deleted, the disks stayed full.

**Cause.** Compaction took a segment only once a third of it was dead, however full the disk was.

**Fix.** A segment may be as dead as the disk is free, between a third and a 64th. One that has lost no copy may keep an eighth, since that much can be the padding of direct writes.

**Cost.** A disk that is over two thirds full rewrites more for each byte that it frees: 4 bytes at 80%, 9 at 90%, and at worst 63. It was 2.

**Test.** `scattered_deletes_make_space_on_a_full_disk`. The script holds.
The test failed with the fix switched off, and passes with it.
