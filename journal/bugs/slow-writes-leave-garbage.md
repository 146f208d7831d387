# Slow writes leave garbage until the next scrub

Script: `repro/cases/store-slow_writes_leave_garbage.py`. Found by a model-run test of the store.

**How it shows.** Objects whose copies take 60 MB took about 160 MB, which stayed after they were deleted.

**Cause.** A slow write is hedged to other groups under new chunk ids, and the tries that lose are never discarded (`replicas/src/write.rs`).

**Open.** `test_slow_writes_leave_no_garbage` in `tests/clients/known_issues` is expected to fail.
