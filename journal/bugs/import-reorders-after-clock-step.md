# An import reordered versions after a step of the source's clock

Found by a model-run test of the promises.

**How it showed.** A version was dated before the marker below it. The two changed places, behind `--verify`.

**Cause.** A page with one run of versions and one of markers was taken for that of a store which lists them apart, and was merged by date.

**Fix.** Such a key is listed again in pages of one entry, and no date counts. Each run also compares the order with Keyfall's, and lets the operator delete what is misplaced.

**Cost.** One request for each version of such a key.

**Test.** `test_versions_keep_their_order_whatever_their_dates` and `test_versions_that_an_earlier_run_misplaced_are_named_and_can_come_again`.
