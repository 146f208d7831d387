# A chunk under a lost, revoked key stops its group's refill

Open. Found by a model-run test of the operator's tools, beside the find of `t8ops-lost_key_stops_whole_sweep.py`.

**How it showed.** Control was restored from a backup that lacked a key version, which was then revoked. On a replaced disk, each group with a chunk under it stayed at `fill-failing`. The tester also saw a drain stand at `copying`.
Both go on once the key is restored or the objects are deleted.

**Cause**, by reading. A node takes nothing under a revoked key, so the source must rewrite the copy first, and cannot without the key. The fill fails as a whole.

**Not tried.** A fill that left such a chunk out would count as a witness without it, though a later backup can still bring the key back.

**Test.** `test_a_refill_ends_beside_a_chunk_under_a_lost_and_revoked_key` is expected to fail. No test has the drain.
