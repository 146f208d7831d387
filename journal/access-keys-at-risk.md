# Access keys after a leak of every key

**Problem.** A key node's files yield every S3 secret. After `reprotect --all` the old secrets worked, and `status` was clean. The command printed one general line before a job of hours.

**Decision.** The view has one number, the highest version of the credential key that may have leaked. An access key of that version or an earlier one is at risk, unless its tenant's waiver names that very number. So a revocation, an expiry or a later rotation of access keys ends the risk with no further state, and a second leak raises the number past every waiver.

| Option | Why not |
|---|---|
| Exit 3 until the operator chooses what becomes of the keys | Scripts rely on the exit code |
| A mark on each access key | A restore withdraws a key that differs from the disks' copy, and the order would rewrite every key |
| A mark on each tenant that the order revokes | An order without `--again` skips tenants with an open job, whose secrets have leaked too |
| Note it as the credential key is replaced | That comes after the fence. A leader that died in between left no trace unless the command was repeated |
| A waiver for each key | Same trouble with restores, and 3,000 tenants are waived or replaced by tenant anyway |

The number is set by the command that revokes, so no crash parts the two. While it covers the newest version, the leader's chore replaces the credential key. That also closes the old gap, in which an interrupted order kept the leaked key. A restore takes the highest number on any disk.

The first draft waived keys up to a version. Its test showed that a second leak then left the oldest keys unreported.

A key node's eviction also replaces the credential key, and marks nothing: most evictions are routine.

**Left.** An order in format 6 is not noted, and the upgrade cannot tell its replacement from an eviction's. The command then prints the general line. The webhook's secret derives from the same key, and has [a problem of its own](bugs/webhook-not-at-risk.md).
