# A removed admin token worked until a restored control had heard a storage node

Found by a model-run test of `restore --control` on real processes, with no script.

**How it showed.** In that time the token read the audit, gave a disk up and evicted a key node.

**Cause.** The backup's admins overruled the removal that each voter's `admins.toml` had noted.

**Fix.** `backup restore --control` takes the removals over from that file. It leaves a different hash alone, since the file may be the older of the two. The manual states that limit.

**Test.** `a_removed_token_is_refused_before_any_storage_node_is_back`.
