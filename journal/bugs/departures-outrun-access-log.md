# A drain or an eviction did not wait for the access log

**Found by** the manual's own list of limits.

**How it showed.** Two tries with a tiny log showed nothing. With 200 files, `node evict --wait` returned while the new holder still lacked 198.

**Cause.** Control knew nothing of the log's hand-over.

**Fix.** From format 6 each storage node reports the revision at which it last gave its files to their holders, and begins a round as soon as a node starts to leave. A node that is up is not drained or evicted until every fit and trusted node has done so since.

**Left open.** A node that is down waits for nothing, since its files are gone already and a job may be waiting for its eviction. A node reports after six failed rounds too, so that one damaged file cannot stop every departure. Damage is still found only by a read.

**Cost.** A departure takes at least as long as the log's copying, at about 20 files a second.

**Test.** `test_an_eviction_waits_until_the_log_has_three_holders_again` and `a_running_node_leaves_only_once_the_others_have_copied_the_access_log`.

**Expected failure.** `test_a_node_with_a_new_disk_settles_only_with_its_part_of_the_log` shows what is left. In two runs the node settled without 200 and 166 of its 200 files.
