# A drain or an eviction did not wait for the access log

**Found by** the manual's own list of limits.

**How it showed.** Two tries with a tiny log showed nothing. With 200 files, `node evict --wait` returned while the new holder still lacked 198.

**Cause.** Control knew nothing of the log's hand-over.

**Fix.** From format 6 each storage node reports the revision at which it last gave its files to their holders, and begins a round as soon as a node starts to leave. A node that is up is not drained or evicted until every fit and trusted node has done so since.

**A node that is down** is evicted without that wait, since its files are gone already and a job may be waiting. A node reports after six failed rounds too, so that one damaged file cannot stop every departure.

**Cost.** A departure takes at least as long as the log's copying, at about 20 files a second.

**Test.** `test_an_eviction_waits_until_the_log_has_three_holders_again` and `a_running_node_leaves_only_once_the_others_have_copied_the_access_log`.

## A new holder settled without its files

**How it showed.** In two runs a node with a new disk settled without 200 and 166 of its 200 files. An operator may then take the next disk.

**Fix.** At each start, and whenever it becomes a holder for a further gateway, a node asks each peer to offer it its files, and is not settled until all have. That also covers the successors of a dead node, and holds up no eviction or job.
Each holder also reads one file in each round, so that damage is found and replaced before a listing needs the file.

**Not chosen.** A revision in control for each new disk, as for departures. A peer offers nothing to a node that is not yet fit, and would have reported too soon.

**Cost.** One call to each storage node at each start, and a read of one file every five seconds.

**Left.** A peer that failed three calls, or six rounds, was not waited for. [A later fix](drain-drops-last-log-copies.md) ended that.

**Tests.** `test_a_node_with_a_new_disk_settles_only_with_its_part_of_the_log`, `a_holder_says_that_it_has_offered_its_files_only_once_the_asker_has_them` and `a_damaged_copy_that_nobody_reads_is_replaced`.
