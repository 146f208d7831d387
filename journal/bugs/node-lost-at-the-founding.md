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

**Left as it is.** A founder whose first start ends before it has made its replicas has no proof, and counts as one of the range's failed nodes until it has recovered. Control itself is still founded only once all its voters answer, since nobody numbers their starts.
