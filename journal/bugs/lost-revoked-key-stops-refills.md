# A chunk under a lost, revoked key stops its group's refill

Found by a model-run test of the operator's tools, beside the find of `t8ops-lost_key_stops_whole_sweep.py`.

**How it showed.** Control was restored from a backup that lacked a key version, which was then revoked. On a replaced disk, each group with a chunk under it stayed at `fill-failing`. The model-run test also saw a drain stand at `copying`.
Both go on once the key is restored or the objects are deleted.

**Cause**, by reading. A node takes nothing under a revoked key, so the source must rewrite the copy first, and cannot without the key. The fill fails as a whole.

**Fix.** The source withholds that one copy, as it does a damaged one (`custodian/src/opener.rs`). The fill ends in doubt, the new member reports the copy as missing, and a former member drops its own only once two members list it.
So the chunk keeps two copies for a backup that brings the key back, and a drain that would take one of those waits.

The proposed fix, to treat any key error so in `repair/src/copy.rs`, would have made an outage of the key nodes end fills with nothing copied. Only an answer that fails for one key counts, which is how a key node says that all voters have looked for it in vain.

**Tests.** `test_a_refill_ends_beside_a_chunk_under_a_lost_and_revoked_key` fails on the last release and passes now. So does `test_a_drain_ends_beside_a_chunk_under_a_lost_and_revoked_key`.
