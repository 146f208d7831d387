# A damaged copy on a full disk stops the job

Script: `repro/cases/store-full_disk_damaged_copy.py`. Found by a model-run test of the store.

**How it shows.** The key stayed, and `status` gave `no-good-copy` for an object that both peers had.

**Cause.** A mended record is held to the same headroom as a client's (`store/src/append.rs`). The sweep calls a chunk lost when its own copy stays damaged, without asking a peer.

**Open.** `test_a_damaged_copy_is_mended_on_a_full_disk` in `tests/clients/known_issues` is expected to fail.
