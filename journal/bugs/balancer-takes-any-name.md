# The shipped HAProxy config took any certificate of a trusted CA

**Found by** a model-run test of the manual's assumptions. With a public CA in the file, a server for an unrelated name got a third of the uploads. A key node's certificate passed too.

**Cause.** Without `verifyhost`, HAProxy checks the chain and no name.

**Fix.** Every server must have `KEYFALL_NAME`, which is the cluster's `--s3-host`. Only storage nodes have that, on both ports. The default is `localhost`, for which no public CA signs. A name on each `server` line was not chosen, since a line without one would be unchecked again.

**Cost.** The operator sets one more value, and a cluster with no `--s3-host` needs one.

**Test.** `test_a_server_without_the_nodes_name_is_not_used`.
