# Commands and the API differ from their description in small ways

Found by a model-run test on real processes, with no script.

**How it shows.** While following the manual:

- A storage node starts with another's `custodian.pem`, and its unwraps are audited under that node.
- An admin token may be named `cluster`, like the cluster's own entries in the audit.
- `exposure` writes the same cell for a key with a line feed and for one with `\n`.
- `init --s3-host` takes a URL, and puts it in certificates as a name.
- Key nodes export no `free_bytes`, so `KeyfallDiskFilling` cannot fire for them.
- The API takes a `limit` outside the range that `openapi.yaml` gives.
- `POST /v1/backups` and `/v1/audit/archived` need a body that `openapi.yaml` calls optional.

**Cause.** Each seems to be a missing check or line of its own. None was traced.

**Open.** The tests of `test_interfaces.py` in `tests/clients/known_issues` are expected to fail.
