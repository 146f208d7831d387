# A node that was lost at the founding stopped some ranges

Fixed. Seen once, on 147944e1, when one of 150 machines vanished as the nodes first started.

**How it showed.** Some tenants could not create buckets: "The catalog did not answer". Four replicas logged that they could not vote until the lost node answered. A job waited for over eleven minutes.
`status` reported `no-quorum`, and advised `keyfall node abandon`. The job ended within seconds of that order, with the lost disk listed as outstanding, and `status` then showed no problem.

**Cause.** A voter with an empty log cannot tell a new range from one that it has forgotten. So no founder's log counted as complete, and each waited for all the others.
It was no race: the simulation stops in the same way whenever a founder is missing.

**Options.** Only the last was built. The first was tried in the model, and the others were judged on paper.

| Option | Verdict |
|---|---|
| Count every log that is still in term 0 | A disk that has gone back to the founding looks the same. The model finds that (`a_log_that_looks_unused_must_recover`) |
| Ask control whether the range has ever reported | A leader serves before its report arrives |
| Do not wait for a node that has never registered | It may be lost just after it has |
| Skip the recovery at a first start | A copy of the node may have started since, which only a majority would know |
| **Give a first start a restart proof** | Control numbers a node's starts, so start 1 has forgotten nothing. It still hears a majority and takes their floor. Nothing new is stored or sent |

**A control that forgets** could give out start 1 twice. After a restore it numbers starts from the date, but after a gap in its terms it does not. Both make its revision jump by over a million, so a node believes "first" only below that.
A founder that first starts after a million honest revisions recovers as it did before.

**Tests.** Both scenarios in `founding.rs` fail without the fix. Two tests in the catalog's `rollbacks.rs` found a range a second time beside a voter that lacks a write, and demand that the founder waits.

**A first start that ends early.** Such a founder had no proof, and counted as failed until it had recovered. Control's word is now passed on in memory, as that of a clean stop is, until a start opens the log.
`a_founder_that_is_killed_as_it_first_starts_stops_no_range_beside_a_lost_one` covers that. A power cut in that moment, or a kill between opening the log and founding the ranges, still counts as a failure.

**Control is founded only once all its voters answer, and no rule can change that.** Take two voters with empty disks, and a silent third. In one history nothing has run. In the other, the first and third founded control and took orders, the first lost its disk, and the second is late.
That is one lost disk, which the promises cover, and the two would found a second cluster. Storage nodes cannot tell them apart either, since control takes orders before any has started. Nothing is stored yet, so the way out is a new `keyfall init` without that host.
`test_two_voters_of_three_found_a_cluster` stays an expected failure.
