# A half-removed catalog stayed for good

External script: `power-cut_leaves_clear_catalog_for_good`.

**Found by** a model-run test of power cuts.

**How it showed.** An earlier incarnation's catalog, with names in the clear, outlasted restarts and jobs.

**Cause.** A folder is renamed before it is removed, and listings hide that name. Only the next removal beside it would have cleared it.

**Fix.** Each start finishes such removals, for the catalog and for control's replicas. The start waits for that.

**Test.** `a_start_finishes_the_removal_of_an_earlier_catalog` fails with the fix switched off, and passes with it. The script demands format 3 exactly, and holds once it accepts a later one.
