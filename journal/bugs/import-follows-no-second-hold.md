# An import followed no second hold

Found by a model-run test of recent fixes.

**How it showed.** The source lifted a hold, and the operator lifted it in Keyfall too. When the source held the version again, the import only reported that.

**Cause.** The mark of a client's change stayed for good.

**Fix.** A run that finds the hold lifted in Keyfall and absent in the source tells the range, which drops the mark. The source's next hold is then a new one. The range lets no import lift a hold by that request.

**Not chosen.** Following every hold, which would undo a client's lifting.

**Cost.** One more write in each run for each version whose hold a client has lifted. If no run falls between the two holds, nothing tells them apart, and the second is still only reported.

**Test.** `test_a_new_hold_is_followed_after_both_stores_lifted_one` failed before the fix.
