# Commands and the API differed from their description in small ways

Found by a model-run test on real processes, with no script.

**How it showed.** While following the manual:

- A storage node starts with another's `custodian.pem`, and its unwraps are audited under that node.
- An admin token may be named `cluster`, like the cluster's own entries in the audit.
- `exposure` writes the same cell for a key with a line feed and for one with `\n`.
- `init --s3-host` takes a URL, and puts it in certificates as a name.
- Key nodes export no `free_bytes`, so `KeyfallDiskFilling` cannot fire for them.
- The API takes a `limit` outside the range that `openapi.yaml` gives.
- `POST /v1/backups` and `/v1/audit/archived` need a body that `openapi.yaml` calls optional.

**Cause.** Each was a missing check or line of its own.

**Fix.** The node, the commands and the API refuse those inputs. A cell doubles its backslashes, key nodes export their space, and the description calls the two bodies required, and `lease` read-only.

**Cost.** A reader of the CSV must undo the doubling, which the changelog says.

**Tests.** The seven of `test_interfaces.py` in `tests/clients/known_issues`, seen to fail without the fix and pass with it.

**Found again by a later reading.** With every storage node unready and the key nodes well, no critical alert came for 30 minutes. `KeyfallNoStorageNodeReady` now comes after two.
It was tried by hand with `promtool test rules`, on a node that is unready and on one that is gone. The project's tests check only that its metrics exist.
