# Pair reads gave old answers

External script: `known-stale_pair_read`.

**Found by** reading the protocol, and then shown by a model-run test on nine storage nodes.

**How it showed.** A range's leader, a gateway and its partner were cut off and ran on. Then the partner was evicted or started elsewhere, or the leader's disk was copied and started.
Reads at that gateway gave the value from before an acknowledged overwrite, until its lease ended.

**Cause.** A new leader served once one node of each pair was known to have left the pairing. An order or a later start stood in for that node's word, though its process still vouched.

**Fix.** Every read goes by quorum. Gateways ask no partner and answer no such question, leaders take no permit, and control empties the pairing. Waiting out the leases would have kept the speed, but trusts clocks.
What honours a permit stays, since old logs replay through it and old leaders hold permits during an upgrade: the next leader silences the holder as before, and logs the permit's end.
Until control's leader runs this release, three old nodes can still meet the bug among themselves.

**Left.** Two live processes with one disk's identity can each make a majority with different voters. That is no matter of reads, and would need peers to refuse an older start. The promises state it.

**Cost.** A round trip more for each read, and a GET no longer fetches its chunk meanwhile. `journal/pair-read.md` measured a p99 of 108 ms against 78 ms. In return a range with a majority never waits for a silent pair.

**Tests.** `a_replaced_leader_gives_no_old_answer_to_a_reader_that_names_a_pairing` failed before and passes now. `rule_13_a_log_with_permits_replays_as_it_was_first_applied` and
`rule_13_a_range_stands_still_until_an_earlier_releases_permit_has_ended` cover old logs and leaders. The tests of lone answers went with them.
The script holds in all three ways. Seven nodes were also upgraded from 7524ba6 one by one, some by a kill, with no old answer in 15,000 reads.
