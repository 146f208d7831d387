# A drained node was called evicted

A model-run test of an operator's tasks found it.

**How it showed.** Once a drained node stopped, `node list` called it `evicted`, like a dead node whose disk has data. The audit said that the admin had evicted it.

**Cause.** The report knew of a drain only while the departure was open, and every departure ended with the same audit entry.

**Fix.** A node is `drained` if its drain ended with an empty disk, unless it is reported as stolen. From format 8 the audit says `drained`. A drain that ends without an erasure is the cluster's own `evicted`.

**Not done.** The drain does not erase the catalog's files, which hold sealed names and no contents. The manual says so.

**Test.** `a_node_is_drained_only_once_its_disk_is_empty_and_then_is_not_outstanding`.

An earlier script, of a removed disk that `node resume` revived, required the state `evicted` before its trigger. With `drained` and not up in its place, it holds.
