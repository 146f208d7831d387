# Full audit omits orders

**This is open.** A model-run test of keys and evidence found it, with `repro/open/keys-full_audit_lists_without_orders`.

**How it shows.** While the key voters' disks are full, `audit list` and `evidence export` succeed without the latest orders and lifted holds. Check `keyfall status` first.

**The cause, by reading.** Orders wait in control's `unrecorded`, but `fetch_all_committed` compares only the voters' chains, which are level.

**A proposed fix.** Have listings and receipts wait for `audit_caught_up`, or fail. Nothing was tried yet.

**The test.** `test_an_audit_on_full_disks_lists_a_revocation_or_says_that_it_cannot` is expected to fail.
