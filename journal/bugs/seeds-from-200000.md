# Failures among the seeds from 200000

Of 4,284 seeds 18 failed, and ten were left open. Their builds no longer exist, so none was replayed. Scenarios were written from their descriptions.

## A dead node beside `CutFromSome`

Seeds 200743, 200781, 200939, 201554, 201702 and 202344 gave "the defect holds up" a job. So did 202491 and 202647, which were never traced.
`a_small_cluster_ends_a_job_beside_a_dead_node_and_one_that_is_cut_from_some` failed with its first scenario seed, and passes with 13 now. Each test below failed before its fix.

| Cause | Fix | Test |
|---|---|---|
| The only node that could take the dead one's vote was cut from two voters, so its replica never recovered. The range kept the dead voter meanwhile, and the eviction waited for that | A range drops a voter that is leaving and down, if three remain and all of those work | `a_job_ends_though_the_only_heir_of_a_dead_voter_is_cut_from_two_others` |
| That replica's wait made `status` say `no-quorum` and advise `node abandon`, though the range served | A learner that has no entry yet reports no wait | The same |
| A move off the dead node waited for every member that was up, even one that its target could not reach or that could not read | After 10 s without progress it passes over one such member, and ends in doubt | `a_dead_members_group_is_rebuilt_from_the_third_if_the_second_does_not_supply_its_copies` |

Passing over is as safe as it is [for a limping member](half-working-nodes-hold-jobs.md#review-of-passing-over-a-limping-member). The oracle now allows a chunk to be left behind by a move off a down member that took 10 s, if control holds the group in doubt.

A single broken link counts against neither end, so nothing named it. `status` now lists `link-cut`.

## Sound nodes that began to leave

In 203768 "the sound node 15 is given up". In 202342 three nodes began to leave while they were up, beside two dead ones.

A later seed showed the second symptom, and its cause: a drain or eviction that had got no answer applied during the last job, when the simulation's operator no longer took orders back. That would explain both seeds, but it is not confirmed for them.
The operator now goes on taking back its own orders, and never an eviction that the cluster began.
