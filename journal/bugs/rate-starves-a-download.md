# Rate starves a download

A model-run test of earlier leads found it, with `repro/open/leads-rate_limit_starves_a_download`.

**How it showed.** Under a tenant's rate of bytes, some of many downloads can get nothing for a minute, and time out.

**The cause.** `Pace` had no queue, so each turn was a lottery for a whole chunk.

**The fix.** A body is charged first, and passes once all that was charged before it is paid for. Above the rate, chunks are cut into pieces, so that a round of all bodies takes about half a second. With whole chunks, the queue's debt would have refused every new request. A fair lock was rejected, since a body that nobody polls would hold it.

**The cost.** Smaller writes for a tenant that is above its rate.

**The test.** `test_downloads_take_turns_under_a_tenants_rate` failed without the fix and passes with it. The script and its control hold. `bodies_take_short_turns_and_together_keep_the_rate` runs in simulated time.
