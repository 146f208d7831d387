# A disk became a witness with copies under a destroyed key

Found by control's model test, at seed 399 of 3+3, before any release had the fault. Copies had it too.

**How it showed.** A node had registered and had no lease yet, so a job ended without it. It then followed the view, found its summaries equal to its peers', and reported its groups filled.

**Cause.** The destruction closed that start, which only stops renewals. A fill's report needs no lease.

**Fix.** Control refuses that start's reports. The next start raises the epochs of the groups that the disk must refill, so that a late report does not count either.

**Test.** `rule_4_no_fill_counts_from_the_start_that_missed_a_destruction`, and the model's seed.
