# A leaving leader kept choosing a successor that could not win

The simulation's scenario `a_job_ends_beside_a_dead_disk_0_and_a_leader_that_is_cut_from_two_nodes` found it, under 2 of 25 scenario seeds. It has no script, and was not shown on real processes.

**How it showed.** Of a range's five voters, one was dead and one was cut off from two others. The range had no leader after 200 s and over 600 terms, though three voters reached each other. The dead node's eviction and the job waited for it.

**The cause.** A leader that leaves its group hands over to the new voter that is furthest along, and the group's number broke ties. A successor that reaches only the leader cannot win. The old leader was elected again, and chose the same one.

**The fix.** Chance breaks the ties, and a voter that control has marked as limping comes last.

**The test.** `a_leader_that_leaves_does_not_keep_choosing_a_successor_that_cannot_win`.
