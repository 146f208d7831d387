# A job's progress misled in three ways

Found by a model that followed the manual. Each test failed before its fix.

**A healthy job opened with `Blocked: [key-not-spread]`.** The voters report a new key only with their next renewal. For the key's first ten seconds, a sound voter is now named only if nothing else is left to wait for. A new kind of blocker would also have done, but scripts match on kinds.
Test: `a_new_key_on_its_way_blocks_a_job_only_if_that_lasts_or_nothing_else_is_left`.

**The bar first showed 100%, and a title could stand over the last phase's lines.** The title, the lines and the position were set one by one. Each drew a frame, and the library dropped some to limit its rate. All three now change in one frame.
Test: `test_each_frame_has_the_bar_and_the_lines_of_its_title`.

**A job that a lost chunk blocked said "Done: 0 B, at 369.7 kB/s" and "about 2s to go".** A node's rate counts what it has tried, also if nothing came of it. A sweep that is held up now has no time left, and a rate of at most its mean. The deadline's warning goes by the slowest node that has a rate, so one node without an estimate does not hide it.
Test: `a_sweep_that_is_held_up_has_no_time_left_and_no_rate_beyond_what_it_has_done`.

**The metric `swept_bytes_total` counted those tries too,** so the alert on a stalled sweep could not fire. It now counts only records that were rewritten, and later blocks make up for an output that was given up.
To count at each swap would have been simpler, but under a low limit an output takes longer than the alert waits. Test: `the_metric_of_swept_bytes_leaves_out_failed_tries`.

**A job's p99 left out the requests whose clients hung up.** Eight of twelve writes were given up after 3 s, and the worst p99 was 6 ms. A request was timed at its answer, and a hang-up drops it before that. A drop guard now times it.
A request whose body has not all been read is still left out, since that wait may be the client's own. Test: `test_a_jobs_p99_counts_the_writes_whose_clients_hung_up`, which was the expected failure.

## Figures that stay inexact

**The audit's count of a revoked key's uses can be too high.** It is synced before the key leaves, and the answer may then be lost. An exact count would have to be written afterwards, and a crash could make it too low, which is the false evidence.

**A job's p99 can be too low** if a request waits through two stalls of its node. A frozen process cannot see when a request reached its socket, so those waits are [presumed](../job-timelines.md), one stall at a time.
To join stalls that follow closely was rejected on paper. A busy node's timer is late again and again while it serves, so the joined stall would grow without end, and stop the sweep. The kernel's time of arrival for each request would be exact, and was not built.
`a_request_that_waits_through_two_stalls_counts_for_both` is expected to fail.
