# `join` took a token of another cluster

**Found by** a model-run test of the operator's tools.

**How it showed.** A delivery from staging's folder replaced the CA and the admins of production's `key-1`, with exit code 0. A token of staging then got a tenant's secret there, and control adopted it.

**Cause.** `join` compared only the node's name, and clusters have the same default names.

**Fix.** A host whose node has run takes only a token that shares a CA with its own. A token also lists the CAs that its cluster has dropped, so a host that missed a whole replacement needs no option. The cluster's id was not used, since the operator's folder does not have it.

**Cost.** A token grows by about 1 KiB for each replacement of the CA.

**Test.** `a_host_takes_no_other_clusters_token_but_its_own_after_a_change_of_ca_that_it_missed`.
