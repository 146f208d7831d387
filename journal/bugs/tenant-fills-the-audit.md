# One tenant or viewer could add audit entries without limit

A model-run test of the limits saw one client's 1,500 needless deletions of lifecycle rules make 1,500 entries in 6 s. It has no script.

**Why it matters.** Reads under a revoked key stop once most voters' disks are full.

**Cause.** Changes of lifecycle rules and of Object Lock, lifted holds, bypasses and exports are each recorded first, and nothing counted them.

**Fix.** Control's leader gives each tenant, and each token that exports, an allowance of 10,000 entries, which grows by one a second. A tenant's responder also spends it on each `reprotect` that an open job refuses. It does not grow while most voters use their reserve. Holds and bypasses count only while most voters' disks are nearly full, since a plain bulk delete makes millions. A refusal is `SlowDown`, or `too-many-entries` for an export.

**Not chosen.** To skip a change that changes nothing: two rules in turn get around that. To refuse all such entries on full disks: one tenant would then stop every other's changes.

**Cost.** A tenant that configures over 10,000 buckets at once goes on at one a second. The count is in the leader's memory, so a new leader begins it anew. A tenant can still bring the disks to the warning, and then add about 20 MB a day until the reserve is reached.

**Tests.** `one_tenant_cannot_add_entries_without_limit`, `one_token_cannot_export_or_be_refused_without_limit`, and the test in `control/src/allowance.rs`.
