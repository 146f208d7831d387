# A drain ended while the node had the access log's last copies

**Found by** a model's reading of what [an earlier fix](departures-outrun-access-log.md) had left. It has no script.

**How it showed.** In the log's tests, all three holders of a file were drained while two of its three new holders were cut off. Each reported its files as handed over, at once if those two were known to be sick.

**Cause.** A node reported after six failed rounds, and a round that passed over sick holders counted as a success. That keeps a damaged file from stopping an eviction, but a drain is in no hurry.

**Fix.** A draining node reports only once two holders have taken each file that it can read. Other nodes' departures no longer wait for a draining node, or it could hold up an eviction, and so a job.

**What failed on the way.** A model-run test of that fix drained a node whose only copy was still open, and lost 20 of 20 records under a gap. Only closed files are handed over, so a draining node now closes its files. `a_drain_waits_for_a_file_that_was_still_open` fails without that.

**Cost.** A drain waits while two new holders of some file are down, sick or full. `status` says so, and `node evict` goes on without the copies.

**Left.** An eviction, and the drain of a node that is sick or down, must not wait without limit. They lose records only if all three holders go before any copy succeeds, and then no node is left that could make one.

**Tests.** `a_drain_waits_until_two_of_the_new_holders_have_the_files`, `a_drain_does_not_wait_for_a_file_that_no_holder_can_read` and `a_draining_node_that_keeps_its_files_of_the_access_log_holds_up_only_its_drain`.

## A restart ended the wait

**How it showed.** A model-run test stopped and started a node whose drain was rightly waiting. It came back evicted, erased its files, and 0 of 20 reads were listed, under a gap.

**Cause.** Control took the wait from the node's standing, which ends with its lease.

**Fix.** From format 7 the departure itself notes that the node has files to hand over, until it once reports them gone. A node that stays down is evicted after `evict_after`, as any other is.

**Not chosen.** Requiring an emptied disk before any drain ends. The drain of a node that was dead from the start would then wait ten minutes for nothing.

**Cost.** A node that dies in the first moments of its drain is evicted after `evict_after`, and not as soon as its groups have moved. `node evict` still ends that.

**Tests.** `a_drain_goes_on_waiting_for_the_access_log_while_its_node_restarts`, `a_draining_node_that_stays_down_with_its_log_can_be_evicted` and `test_a_node_keeps_the_last_copy_of_a_log_though_it_restarts_during_its_drain`.
The last had to break the other holders later than before, since they no longer settle without their files.

## A new disk settled without its files

**Cause.** It gave up on a peer after three failed calls, a peer gave up on it after six rounds, and a peer that was down for a moment was never asked again.

**Fix.** It asks each peer until that has offered its files, and is unsettled whenever such a peer is fit. Only a file that the peer itself cannot read is given up, after six rounds. Without that exception one damaged file would keep a node unsettled for good.

**Cost.** A node that cannot store its files, or cannot reach a fit peer, does not settle. That is the truth: the next loss would not be safe.

**Tests.** Those named `a_new_disk_...` in the log's crate.
