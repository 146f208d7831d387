# A node that is lost at the founding stops some ranges

Open, and with no test. Seen once, on 147944e1, when one of 150 machines vanished as the nodes first started.

**How it showed.** Some tenants could not create buckets: "The catalog did not answer". Four replicas logged that they could not vote until the lost node answered. A job waited for over eleven minutes.
`status` reported `no-quorum`, and advised `keyfall node abandon`. The job ended within seconds of that order, with the lost disk listed as outstanding, and `status` then showed no problem.

**Suspected cause.** A voter with an empty log cannot tell a new range from one that it has forgotten, so it waits for all the others. That is right after a lost disk. At the founding, control knows that the range has never had a leader.
