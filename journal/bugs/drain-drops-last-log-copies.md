# A drain ended while the node had the access log's last copies

**Found by** a model's reading of what [an earlier fix](departures-outrun-access-log.md) had left. It has no script.

**How it showed.** In the log's tests, all three holders of a file were drained while two of its three new holders were cut off. Each reported its files as handed over, at once if those two were known to be sick.

**Cause.** A node reported after six failed rounds, and a round that passed over sick holders counted as a success. That keeps a damaged file from stopping an eviction, but a drain is in no hurry.

**Fix.** A draining node reports only once two holders have taken each file that it can read. Other nodes' departures no longer wait for a draining node, or it could hold up an eviction, and so a job.

**What failed on the way.** A model-run test of that fix drained a node whose only copy was still open, and lost 20 of 20 records under a gap. Only closed files are handed over, so a draining node now closes its files. `a_drain_waits_for_a_file_that_was_still_open` fails without that.

**Cost.** A drain waits while two new holders of some file are down, sick or full. `status` says so, and `node evict` goes on without the copies.

**Left.** An eviction, and the drain of a node that is sick or down, must not wait without limit. They lose records only if all three holders go before any copy succeeds, and then no node is left that could make one.
A node still settles after a peer has failed three calls or six rounds.

**Tests.** `a_drain_waits_until_two_of_the_new_holders_have_the_files`, `a_drain_does_not_wait_for_a_file_that_no_holder_can_read` and `a_draining_node_that_keeps_its_files_of_the_access_log_holds_up_only_its_drain`.
`a_new_disk_lacks_its_files_until_a_silent_holder_has_offered_them` is expected to fail, and shows the early settling.

**Still open: a restart.** A model-run test of the fix stopped and started a node whose drain was rightly waiting. It came back evicted, erased its files, and 0 of 20 reads were listed, under a gap, in both runs. Without the restart all 20 stayed.
By the code, control waits only for a node that is up, so the departure completes at the stop, and an evicted node erases its files without offering them. No fix was tried. In that test `status` said nothing of the wait after a minute, though `node list` and `node drain --wait` did.
`test_a_node_keeps_the_last_copy_of_a_log_though_it_restarts_during_its_drain` is expected to fail. It did so in nine runs of nine, and passed without the restart.
