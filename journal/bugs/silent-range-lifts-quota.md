# One range that gave no count lifted its tenant's quota

Script: `clients-cut_off_node_ends_quota`. A model-run test with real clients found it.

**Shown.** Beside a leader that was cut from the key nodes, a tenant stored 26 MB under a quota of 2 MB. Another was still refused 70 s after it had deleted its data.

**Cause.** A count waited 100 s for every range, and then dropped what the others had found.

**Fix.** While a storage node is unfit, a slow count of a tenant that writes is joined by short ones. If the ranges that answer reach the quota by themselves, it is enforced.

**Cost.** Such a tenant is counted every 10 s meanwhile.

**Left.** What the silent range holds does not count until it answers. And a partial count cannot show that a tenant is below its quota again, so that refusal lasts as long as the silence.

**Test.** `a_range_that_gives_no_count_does_not_lift_the_quota_on_the_others`.
