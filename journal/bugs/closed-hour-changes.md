# A closed hour changed

Found by a model-run test of the promises.

**How it showed.** Two holders could not write as an hour was closed, and the third then stopped. The hour went from 1,000,000 byte-hours to 0 and back, and was closed each time.

**Cause.** One copy of a sheet passed for a closed hour, though the closing had failed.

**Fix.** A sheet is first stored as a draft, and is final only once two holders have that. A later closing takes the newest draft, and stores it under a rank that grows with time. An hour whose sheet cannot be read is not called closed.

**Not chosen.** Calling an hour closed once two holders have one sheet. Holders hand sheets to each other, so two may have one that a newer sheet on the third outranks. And each hour would look open while one of its two holders is down.

**Cost.** Two more listings and one more write for each closing. No leader takes promises from the holders first, so two that close one hour in the same moment, under a fault, could still both finish.

**Test.** `test_an_hour_is_closed_only_with_figures_that_outlast_a_holder`.

**The script changed.** `leads-closed_hour_changes.py` waited for the hour to be closed while two holders could not write, which it no longer is. Its copy waits until the third has a sheet. It demands `later == billed or not billed["closed"]`, and also `first_hour() == later` once that holder is back.
