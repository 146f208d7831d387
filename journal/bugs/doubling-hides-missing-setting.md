# `status` missed a setting that half of the nodes lacked

**Found by** a model-run test of clients.

**How it showed.** Three nodes were added to three, without `proxy_protocol_from` or without `[kms]`, and none was named.

**Cause.** The node that lacked the setting counted toward the majority.

**Fix.** Only the others count, as the manual says.

**Left.** Nodes that more than double a cluster are not named, since a few may have a setting on purpose.

**Test.** `nodes_that_double_a_cluster_are_named_if_they_lack_a_setting`.
