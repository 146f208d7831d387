# A huge `idle_timeout` failed every connection

Found by a model-run test on real processes.

**How it showed.** Each connection panicked.

**Cause.** hyper adds the timeout to the time unchecked.

**Fix.** It is given ten years at most.

**Cost.** None that was seen.

**Test.** The cluster of `test_overload.py` has such a timeout. Its test of idle connections fails without the fix and passes with it.
