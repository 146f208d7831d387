# A prune replaced a leak's list of exposed objects

Found by a model-run test on real processes, with no script.

**How it showed.** A list of three objects was empty after a prune of two unused versions.

**Cause.** A tenant has one list, that of its newest job, and a prune was a job like any other.

**Fix.** A prune keeps the list that is there. The ranges still count that list in the prune's survey, so control drops the count: the prune's certificate has none.

**Cost.** None that was seen.

**Test.** `a_prune_keeps_a_leaks_list_and_its_certificate_does_not_count_that` fails without the fix and passes with it.
