# Three things that were said around an abandonment misled

| How it showed | Cause | Fix |
|---|---|---|
| The command that `status` named was refused, with advice to restore every voter (`e1_abandon_refused_by_cut_off_voter`) | The first endpoint was the voter that was cut off, and its poll of a minority was taken as final | After `no-quorum` the command asks the other key nodes |
| Abandoned storage nodes ran again, writes failed, and nothing named `node resume` (`h1_returned_nodes_advice`) | No problem covered it | `status` names it while too few other nodes are left |
| `--zone` exited 3 for a running storage node, but had given up the zone's key voter (`f4_refused_but_done`) | Without a leader that takes two orders | The command says which nodes the first has abandoned |

**Tests.** `status_says_to_resume_abandoned_nodes_that_return_when_too_few_are_left`, which fails under the rule removal `resume-advice`. The first and the last have no test in the project.

**Not mended.** Each key voter reads `trust_syncs` from its own log, so an old image can bring the setting back (`b1_setting_off_goes_back`). Nothing that a majority holds can tell that. Control now takes the lost
revocations and settings [back from the storage nodes](control-goes-back-after-abandon.md).
