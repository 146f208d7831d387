# One key node whose config volume hung stopped every command

Found by a model-run test of the operator's tools.

**How it showed.** `key revoke` waited eleven minutes and failed. It tried no other key node, since that one said it was ready.

**Cause.** Each request reads `admins.toml`, with no limit on the time.

**Fix.** After three seconds the node answers 503, and is not ready. At most eight threads wait for that file.

**What failed on the way.** The first test ran only the command, and passed without the fix: by then `/healthz` read the file too, and hung with it.

**Cost.** None that was seen.

**Test.** `a_key_node_whose_file_of_admins_hangs_is_passed_over`. It fails without the fix and passes with it, and the case that showed the bug holds on real processes.
