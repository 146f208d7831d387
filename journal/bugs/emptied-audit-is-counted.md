# A voter with an empty or old `audit/` counted toward the audit's majority

Found by a model-run test on real processes, at 854273b3. It broke P6. In the same steps 8b37ca8 refuses to list.

**How it showed.** With key-3 down, 90 objects were read under a revoked key. Then key-1 was killed, key-2 restarted with an empty or an old `audit/`, and key-3 returned.

| Then | Seen |
|---|---|
| At once, in four of four runs | `audit list` exited 0 with none of the reads |
| After `node evict key-1`, in two of two | The eviction exited 0, the reads were gone for good, and `audit verify` said that the audit was intact |

**Cause.** Listings, certificates' heads and the check before an eviction counted every voter that answered. A restarted voter used to have no vote beside a dead one, which hid that.
The restart proof gave it one, but vouched only for control's log.

**Fix.** The audit has [a restart proof and a recovery of its own](../audit-recovery.md). If `audit verify` could not check a voter, it also says that others may have more.

**Tests.** `known_issues/test_lost_audit.py` on real processes, and `audit/tests/chains/emptied.rs`. The rule removals `11-audit-*` take out each part.
