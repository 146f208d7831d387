# A voter with an empty or old `audit/` counts toward the audit's majority

**Open.** Found by a model-run test on real processes, at 854273b3. It breaks P6. In the same steps 8b37ca8 refuses to list.

**How it showed.** With key-3 down, 90 objects were read under a revoked key. Then key-1 was killed, key-2 restarted with an empty or an old `audit/`, and key-3 returned.

| Then | Seen |
|---|---|
| At once, in four of four runs | `audit list` exits 0 with none of the reads, and `exposure` says `"read": false`. Both recover when key-1 returns |
| After `node evict key-1`, in two of two | The eviction exits 0, the reads are gone for good, and `audit verify` says that the audit is intact |

`exposure` has since taken that field from the access log, and was not tried again. The loss of a whole disk is refused as it should be.

**Cause, by reading.** `fetch_all_committed` and `check_remaining` count every voter that answers. A restarted voter used to have no vote beside a dead one, which hid that. The restart proof now gives it one, but vouches only for control's log.
Nothing stamps `audit/` as it grows, so an old one cannot be told from a current one.

**Proposed fix.** Stamp `audit/` as `segments/` is, and keep its length in the restart proof. A voter whose audit is behind or unproven counts for no listing or eviction until it has fetched from enough others, also across another restart. `node abandon` ends that wait.

**Test.** `test_a_voter_with_an_emptied_audit_does_not_vouch_for_a_listing` is expected to fail.
