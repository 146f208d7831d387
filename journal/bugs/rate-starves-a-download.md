# Rate starves a download

**This is open.** A model-run test of earlier leads found it, with `repro/open/leads-rate_limit_starves_a_download`.

**How it shows.** Under a tenant's rate of bytes, some of many downloads can get nothing for a minute, and time out.

**The cause, by reading.** `Pace::poll_pass` has no queue, so each turn is a lottery.

**A proposed fix.** Charge the bytes first, and sleep until they are paid for. Nothing was tried yet.

**The test.** `test_downloads_take_turns_under_a_tenants_rate` is expected to fail.
