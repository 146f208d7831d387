# `status` was clean while a new CA was undelivered

**Cause.** Control only audited the steps of `keyfall pki`, and did not know which CAs its nodes trusted.

**Fix.** The view has the fingerprint of the last step's bundle, and each renewal has the node's own, with its number of CAs. `status` warns `ca-undelivered` while they differ, and otherwise `old-ca-trusted` while a node has two. That covers all three steps.
Checking only the key node that answers `status` would have missed a partial delivery. A stored "replacement is open" would have stuck whenever control missed the last step.

**Left.** A step that control did not hear of gives no warning until a node has its files. The command says so at the time. A plain renewal changes no bundle, so its delivery is not watched.

**Tests.** `status_warns_from_a_new_ca_until_every_node_has_dropped_the_old_one` and `test_status_warns_of_a_new_ca_until_the_old_one_is_dropped`.
