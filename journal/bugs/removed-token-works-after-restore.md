# A removed admin token worked until a restored control had heard a storage node

Found by a model-run test of `restore --control` on real processes, with no script.

**How it showed.** In that time the token read the audit, gave a disk up and evicted a key node.

**Cause.** The backup's admins overruled the removal that each voter's `admins.toml` had noted.

**Fix.** `backup restore --control` takes the removals over from that file.

That left a token that was replaced, and one whose removal the file had missed. So until control has heard the disks, a token counts only if the backup and the file agree on it, and the file is not updated.
Even then it only serves to see the status and to go on without a node.

**Cost.** No audit or certificate in that time. With an outdated file on a key node, a removed token can still see the status there, and give a disk up, which is audited. That was [closed later](removed-token-ends-restore.md).

**Tests.** `a_removed_token_is_refused_before_any_storage_node_is_back` and `a_token_that_may_have_been_withdrawn_does_nothing_during_a_restore`. The second failed with the limit on commands switched off, and passes with it.
