# A key node that could not read its admins said that it was ready

Found by a model that read the code. It has no script.

**How it showed.** With a damaged `admins.toml` the node refused every admin, and would not have started again, yet `/readyz` answered 200.

**Cause.** Only requests under `/v1` read the file.

**Fix.** `/readyz` reads it too, and `/healthz` names the trouble.

**Test.** `a_key_node_that_cannot_read_its_admins_is_not_ready`. It failed with the fix switched off, and passes with it.
