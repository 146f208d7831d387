# Full audit omits orders

A model-run test of keys and evidence found it, with `repro/open/keys-full_audit_lists_without_orders`.

**How it showed.** While the key voters' disks are full, `audit list` and `evidence export` succeed without the latest orders and lifted holds. Check `keyfall status` first.

**The cause.** Orders wait in control's `unrecorded`, but `fetch_all_committed` compares only the voters' chains, which are level.

**The fix.** A listing's first page asks control's leader to wait until the audit has the actions that are committed by then, and fails after 10 s. A tenant's listing waits only for that tenant's actions. `audit verify` does not wait, since `audit archive` needs it on full disks. Nor does a receipt, whose entry is safe in control.

**The cost.** One call to control for each listing. A leader of 0.2 does not know that call, so it is made only from format 6.

**The test.** `test_an_audit_on_full_disks_lists_a_revocation_or_says_that_it_cannot`.

**Since format 7.** No node serves in format 4 or 5, so what was left of this in those formats cannot happen, and its expected failure is gone (`../two-formats.md`).
