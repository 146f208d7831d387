# Roles and narrow access keys

**Problem.** In a model-run trial an auditor's token deleted a tenant, and a backup program's key read another bucket and removed a default retention.

## Where a token's limits live

A token's hash is in the view, in each key node's file, in the operator's folder, in backups and on storage nodes' disks. A restore or an old release must never find the hash without its limits.

| Option | Verdict |
|---|---|
| A second map beside the hashes | Each of the five places could lose it, and a missing entry would have to mean "admin" for existing tokens |
| Limits inside the token, under its hash | Safe, but the cluster could neither list nor audit them |
| **Limits behind the hash, in the same string** | Chosen. Every place already treats that string as opaque, and an old release matches no token with it |

Routes are looked up in one table whose last row is "admin". The test takes its routes from `openapi.yaml`, so a new one is tested unasked.
A responder cannot `key destroy`, since that overrides an admin's cancellation, nor steer a sweep, which other tenants feel.

## Access keys

`Rights::authorize(action, resource)` is the only decision. The front calls it before the body is read. Copies, listings and bulk deletes call it where they have parsed the name that they will use,
since a second parser in the front could read `+` or a repeated parameter in another way.

Two leaks showed while writing it. Filtering `ListBuckets` would have left another bucket's name in the page's token, so each bucket in scope is looked up alone.
A copy source with `+` is tried under both readings, and the error for "both exist" would have told of a key outside the scope.

A key's last use could come from the access log, but that scans 90 days for each listing. Gateways report a key every half hour instead, and control commits one report of each.
