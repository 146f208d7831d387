# The status page and the manual mislead in small ways

Found by a model-run test on real processes, with no script.

**How it shows.** These have a test:

- A search of the audit does not look at an entry's purpose (`AuditFilter::passes`).
- `exposure` writes the same cell for a key with a line feed and for one with `\n`.
- An admin token may be named `cluster`, like the cluster's own entries in the audit.
- `init --s3-host` takes a URL, and puts it in certificates.
- The API takes a `limit` outside the range that `openapi.yaml` gives.

These have none. On the page:

- Only five jobs are shown, chosen before they are sorted, so proven ones can hide one that is blocked.
- After `audit archive`, a tenant's audit says "No entries". While an answer is late, the last tenant's entries stay under the next one's name.
- With one of two versions scheduled, it reads as if both were. So does `keyfall status T`.
- A retired key's "Since" is when it was made. The summary of the exposure outlives its job. A pause hides that a deadline is at risk.
- A deleted tenant cannot be found by name, and a fingerprint that is found also gets "No tenant has such a name".
- Runs of blanks collapse in suggested commands. With only a dead node left, it still says "Rewriting the data".

In the manual and the deployment's files:

- Replacing a disk and copying a node's folder need a `chown` that no page names.
- `node move` updates only `admin.toml`, not each operator's own file. Moving from IPv4 to IPv6 also needs each `listen` changed.
- Virtual hosts over TLS need `init --s3-host '*.DOMAIN'`, which cannot be added later.
- `openapi.yaml` offers `lease` as a setting, and calls two required bodies optional. The table of routes lacks five.
- `KeyfallJobOverdue` fires while a destruction is scheduled, and `KeyfallDiskFilling` skips key nodes.
- A storage node starts with another's `custodian.pem`, and is audited under that name.
- `--version` prints 0.1.0 for this release too.

**Cause.** Each has its own; none was traced further.

**Open.** `test_reports.py` in `tests/clients/known_issues` is expected to fail.
