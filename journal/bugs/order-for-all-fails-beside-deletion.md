# An order for all tenants failed beside a deletion

A model-run test of the operator's tools found it. It has no script in `repro/`.

**How it showed.** In 4 of 44 tries beside constant deletions, `reprotect --all` exited 1 and revoked nothing.

**The cause.** The order listed the tenants, and one of them was emptied before the commit, which then refused the whole order.

**The fix.** The order passes over emptied tenants once it has the turn to make keys, and a deletion takes the same turn to record that it has emptied one. The first half alone failed the test, since most of the time goes on preparing keys.

**The cost.** A deletion waits for an order that is making keys.

**The test.** `test_an_order_for_all_passes_over_tenants_that_are_deleted_meanwhile`.
