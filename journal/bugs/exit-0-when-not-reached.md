# Two commands exited 0 without having reached the key nodes

External script: `known-exit_0_when_not_reached`. Found by a model-run test of the known issues.

**How it showed.** Both said in words what they had not reached, and exited 0.

**Cause.** Neither turned that into an exit code (`operate/audit.rs`, `setup/tokens.rs`).

**Fix.** `audit verify` exits 3 if a voter was not checked. `admin-token add` still writes the folder, since a token may be needed before the first start, and exits 1.
The steps of `pki` still exit 0 and say that they are not in the audit: they are done, and they are the way back for a cluster whose certificates have expired.

**What failed on the way.** Letting a second `add` tell the cluster was written and dropped. It would have brought back a token that was removed through the API.

**Cost.** Scripts must expect those codes, which the changelog says.

**Test.** `a_command_that_did_not_reach_the_key_nodes_does_not_exit_0`. It fails without the fix and passes with it, and the script holds.
