# A rebuild founded a range on the lost voters

Found by a model-run reading of `control/rebuilds.rs`, and shown in the catalog's tests. It has no script.

**How it showed.** The remaining voter had logged a split, and not applied it. The rebuild succeeded, and the right half of the range did not answer.

**Cause.** A rebuild commits the survivor's whole log. The split then made a child with the old voters, which only a second order would rebuild. A survivor that was no founder would have dropped that half's rows.

**Fix.** The rebuilt log has a blank entry in place of each split that is not applied yet, so the range stays whole, as it does if the survivor never got the split. Where the child lives elsewhere, the order cuts its half off as before.
No other replica replays those entries, so this needs no new format.

**Not taken.** Rebuilding the child too. It would not save the rows of a survivor that is no founder, and a crash could come between the two.

**Test.** `a_split_that_the_survivor_had_not_applied_founds_no_range_on_the_lost_voters`.
