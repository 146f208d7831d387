# A flush that did not fit stopped the purge that would have made room

Suspected by a model-run test of full disks, and shown with a test of the sealed store.

**How it showed.** Once the rows in memory did not fit, a round of purges made no step, though it would have freed more than they take.

**Cause.** Each write-back tried the flush first, and returned its error.

**Fix.** After a flush that lacks room it still takes a step of a merge or a purge. Those read only runs, so they do not need the flush. A new round still begins only [after a sync](metadata-wedges-tiny-disks.md).

**Cost.** Each such step tries the flush again.

**Test.** `a_purge_goes_on_beside_rows_that_do_not_fit_and_makes_space_for_them` fails without the fix and passes with it.
