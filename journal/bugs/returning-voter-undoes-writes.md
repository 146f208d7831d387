# A returning voter can outvote a later recovery

**Open.** A model found it by reading the code, and it was a stated limit before a test showed it.

**Cause.** Only [the date](lost-orders-heard-too-late.md#the-second-loss) puts the term after a gap above that of an earlier gap which the voters have forgotten. Under clocks that went back, the later term is the lower.

**Not shown.** The test has only that choice of terms. No cluster has been seen to lose a write by it.

**Test.** `a_gap_outranks_a_forgotten_one_though_the_clocks_went_back` is expected to fail.
