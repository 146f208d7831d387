# An evicted voter that starts during a restore is a member again

Found by a model-run test of `restore --control` on real processes, with no script.

**How it shows.** A voter is down when it is evicted, after the backup. It starts on its old disk once the restored control runs, and before the storage nodes do. It is a member for good, and gets every key.

**Cause.** Control learns of the eviction only from a storage node. `take_former_key_node` spares a voter that has started by then, and cannot tell one that an operator restored from one that came back by itself.

**Open.** `test_an_evicted_voter_that_starts_during_a_restore_stays_out` in `tests/clients/known_issues` is expected to fail.
