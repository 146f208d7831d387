# A delete past its retention is denied if no clock has reached the date

Found by a recorded load under faults of clocks, in one run of eight. The test shows it in 0.3.0 too.

**How it showed.** Every machine lost power twice, and control's leader was killed three times. Then every wall clock was set back. A delete 2.5 s after its retention's date got 403, where the manual promises 503 with the time left.

**Cause.** A node answered 503 if any of the cluster's clocks had reached the date. The wall clocks were behind, and so was the measured time, by the outages that nothing had measured.

## What the cluster cannot tell

Take two histories, in each of which every machine is rebooted.

- In A the outage lasts 20 s, and the clocks are right. They are then set ten minutes back, wrongly.
- In B there is no outage to speak of, and the cluster was founded under clocks that were 580 s fast. They gain 20 s at the reboot, and are then set right.

Every disk, boot clock and wall clock reads the same in both. A retention ends 604 s ahead of the wall clocks, and a delete comes 6 s later. Its date has passed in A, and is ten minutes away in B. So no rule that uses only the cluster's clocks gives 503 in A and 403 in B.

The requests do differ, if the client's clock is right. In A the delete is signed after the retention's date, and in B before it.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Believe what the wall clocks showed before they went back | After a true correction, right denials become retries, for as long as the correction was. It also misses machines that boot behind |
| Go by the retention's period | The stored period is never shorter than the way to the date by the measured time, so it is late by the same outage |
| Always count the signature's date | A client whose clock is fast gets 503 for 403, even in a cluster that has had no fault |
| **Count it while the wall clocks and the measured time differ by over a second** | See below |

The signature only chooses between two refusals, after the range has refused. So it ends no retention. It counts only for dates that are ahead of the wall clocks, so a date that they jumped over keeps its denial.

**Cost.** While the cluster's clocks disagree, a client whose clock is fast gets 503 once that clock has reached the date. That is 15 minutes early at most, since the signature is otherwise refused.

## What stays open

- The client is behind too, as is an SDK that has taken up the server's time. A and B then differ in nothing at all.
- The clocks are behind by just the time that was not measured, within a second. That looks like a sound cluster beside a fast client.

**Tests.** `test_a_delete_past_its_date_is_not_denied_under_slow_clocks_after_an_outage` passes for a client with a right clock, and failed before. It is expected to fail for one that is behind. `test_a_clients_fast_clock_ends_no_retention_and_counts_only_if_the_clusters_disagree` checks the cost.
