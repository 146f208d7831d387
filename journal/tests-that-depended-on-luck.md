# Three tests that depended on luck

Two of these had failed once at a load average of 190, and that was taken for the cause. Their output had not been kept.

| Test | Cause | Change |
|---|---|---|
| `test_a_copy_of_a_running_nodes_disk_causes_no_old_answer` | Its set-up failed in 4 of 33 runs. In the two whose logs were read, the node that the test cuts off had led the tenant's range. The old side then elected a leader, and committed an entry that the new side could not get. So the copy rightly made no majority | It has a tenant in each of the four ranges. It needs an overwrite in at least one, and checks every range that took one. It passed 8 of 8 |
| `test_a_node_of_four_that_is_being_evicted_gets_no_new_names` | Two of four ranges wait, and all eight tenants fall into those once in 256 runs | It has a tenant in each range, and writes 100 names to each that does not wait, in place of 50 to each of about four. The bound is the same |
| `test_a_key_shows_its_last_use_and_ends_at_its_date` | Not reproduced in ten runs at a load average of about 300. The key's 10 s begin when the command starts, so a slow machine can use them up. [A lost report](bugs/only-use-of-a-key-is-forgotten.md) would fail it too, and that was the product's fault | If the first request is refused after the key may have ended, it takes a key with a longer life. A refusal before that, or an answer after the end, still fails |
