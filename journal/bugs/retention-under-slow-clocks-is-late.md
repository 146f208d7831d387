# A retention that is set under slow clocks ends late

**This is open.** An independent, model-run check of a recorded load found it, in two of 32 runs. It has no script of its own.

**How it shows.** If the clocks are behind when a retention is set, it outlasts its date by that much. A delete meanwhile gets 503.

No fix was tried. The limit was added to P5, as `loosened-checks.md` tells.

**The test.** `test_a_retention_that_is_set_under_slow_clocks_ends_at_its_date` is expected to fail.
