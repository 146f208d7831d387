# A node that was evicted for being sick never rejoined

Script: `t8core-sick_node_never_rejoins.py`. Found by a model-run test of the core.

**How it showed.** A node's writes failed until the cluster evicted it. Once its disk worked again it stayed evicted, also after a restart, and `status` named no problem.

**Cause.** A sick node runs while it leaves, and can empty its disk before the eviction ends. Control then awaits no erasure, and only an awaited erasure made a node a member.

**Fix.** From format 4 the erasure lets any node rejoin that no operator sent away.

**Cost.** None.

**Test.** `a_sick_node_that_emptied_its_disk_before_its_eviction_rejoins` failed without the fix and passes with it. The script holds.
