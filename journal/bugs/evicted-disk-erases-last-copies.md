# An evicted disk erased last copies that it could not read

Script: `repro/open/limits-evicted_disk_erases_last_copies_unread`. Found by a model-run test of the known limits.

**How it showed.** Three disks were abandoned, and their chunks written off. One came back, and its reads failed for eight seconds. It erased all its segments within a second, and with them the last copies of held objects.

**Cause.** An evicted node trusted the survey before its eviction, and so dropped unread segments and copies that it had failed to supply. But that survey passes over what is written off, and a chunk may be lost after it.

**Fix.** `last_copies` decides from the view whether a copy under a live key may be the last. It may while a chunk is written off without a search of this disk, the tenant has an open job, a survey is open, or a group has fewer than two whole members.
The node then keeps its unread segments and reads them again, and drops single copies only by the rule for any former member. The sweep had the same mistake: it gave up an unread segment on a survey that excused a chunk.

**Options that lost.** Always keeping what cannot be read would leave every disk that was evicted for bad blocks outstanding for good.

**Cost.** Such a disk rejoins later, or only once it is mended or wiped. A loss that no member and no survey has noticed yet still protects nothing.

**Tests.** `an_evicted_node_keeps_what_it_cannot_read_while_a_chunk_is_written_off`, `an_evicted_node_keeps_what_it_cannot_read_while_a_job_lacks_a_chunk` and `an_evicted_node_erases_what_it_cannot_read_once_its_key_is_destroyed` failed before the change.
