# Three tests that depended on luck

Two of these had failed once at a load average of 190, and that was taken for the cause. Their output had not been kept.

| Test | Cause | Change |
|---|---|---|
| `test_a_copy_of_a_running_nodes_disk_causes_no_old_answer` | Its set-up failed in 4 of 33 runs. In the two whose logs were read, the node that the test cuts off had led the tenant's range. The old side then elected a leader, and committed an entry that the new side could not get. So the copy rightly made no majority | It has a tenant in each of the four ranges. It needs an overwrite in at least one, and checks every range that took one. It passed 8 of 8 |
| `test_a_node_of_four_that_is_being_evicted_gets_no_new_names` | Two of four ranges wait, and all eight tenants fall into those once in 256 runs | It has a tenant in each range, and writes 100 names to each that does not wait, in place of 50 to each of about four. The bound is the same |
| `test_a_key_shows_its_last_use_and_ends_at_its_date` | Not reproduced in ten runs at a load average of about 300. The key's 10 s begin when the command starts, so a slow machine can use them up. [A lost report](bugs/only-use-of-a-key-is-forgotten.md) would fail it too, and that was the product's fault | If the first request is refused after the key may have ended, it takes a key with a longer life. A refusal before that, or an answer after the end, still fails |

## Two that failed on a busy machine

**`test_awkward_names_arrive_past_the_first_page[weed]`** once got a 500 from SeaweedFS in its set-up: "the client connection is closing". The eight writing threads were the first suspect. But timing each write showed that the first eight took 16 to 19 s.
SeaweedFS makes one volume at once, and no more until 15 s after its start. The probe for readiness got that one volume, so the test's bucket waited for the rest. A call that times out there probably closes the connection that all writes share; the 500 itself was not seen again.
The probe now writes to a second bucket too. In three runs no write then took over a second, and the 1,010 writes took 8 s in place of 24.

**`test_a_voters_memory_grows_in_step_with_key_versions`** sometimes passed its 120 s. It never hung. Its 900 rotations ran one after another, and cost 107 s of CPU in a debug build, since each walks every key version: a rotation took 28 ms at first, and 124 ms at the end. At a load average of 80 the test took 74 s.

| Option | Result |
|---|---|
| 300 rotations, and then 1,024 cheaper orders that change every tenant | Still 59 s |
| **The same 9,000 versions and the same bound, from 30 tenants and 300 rotations** | 11 s |

Fewer rotations leave fewer old views, which were [the bug](bugs/rotations-fill-memory.md). So `views_that_share_little_are_dropped_sooner` now checks their bound directly, in simulated time.
Both fail with that bound switched off, the first at 113 MiB.

The three tests of the first table were run again, unchanged, on the same busy machine. The first two passed eight times of eight, and the third ten of ten.
