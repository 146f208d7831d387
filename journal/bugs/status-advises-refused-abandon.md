# Status advises refused abandon

**This is open.** A model-run test of the operator's procedures found it, with `repro/open/operator-status_advises_refused_abandon`.

**How it shows.** With one of three voters restored, `status` advises a `node abandon` that is refused. Add two voters instead.

**The cause, by reading.** `waiting_audits` offers to abandon all voters that are down, which is refused unless most remain.

**A proposed fix.** Advise adding voters first. Nothing was tried yet.

**The test.** `test_status_advises_no_abandonment_that_is_refused` is expected to fail.
