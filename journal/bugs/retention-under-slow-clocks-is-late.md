# A retention that is set under slow clocks ends late

**No safe fix exists.** An independent, model-run check of a recorded load found it, in two of 32 runs. It has no script of its own.

**How it shows.** If the clocks are behind when a retention is set, it outlasts its date by that much. A delete meanwhile gets 503.

**Why it stays.** The wall clocks are then behind the steady clock. That is also so in a cluster that was founded under fast clocks, which were later corrected.
The date's period is measured from the wall clocks, which is right there. Measuring it from the steady clock would be right here, but there it would leave only the wall clocks to guard the date, and one jump ahead would end it early. P5 forbids that.

The request's signature was considered as a third witness. An SDK signs with the server's time once they differ by 15 minutes, so it helps only with small errors. And a client whose clock is ahead would then shorten a retention in the second cluster.

The limit was added to P5, as `loosened-checks.md` tells.

**The test.** `test_a_retention_that_is_set_under_slow_clocks_ends_at_its_date` is expected to fail.
