# A job waited on a dead disk beside a cut link

Seed 12014809 of 8d5334d7 and of 7fb1d5f4 failed P6's check that a job ends unaided beside a defect.

**What the trace showed.** Five storage nodes had two disks each. The first disk of node 13 was dead, and node 14 was cut off from some peers. Moves of groups then failed with "no answer in time" on nodes 11, 13 and 14.
Control made no further move after second 96, and no node logged that it limped. The job still waited for the dead disk's report five minutes later. It named that disk as its blocker, and destroyed nothing.

**On real processes.** A model-run test later showed such a wait with `repro/open/limits-dead_disk_0_hides_cut_links_and_stops_jobs`. Jobs ended if disk 1 died in place of disk 0.

**The cause.** `findings` in the planner's `symptoms.rs` dropped the reports of further disks, and reports about them. So it counted one broken link where there were two, and marked nobody.

**The fix.** Links are judged between `WholeNode`s, from the word of any running disk about any other. A node reports one silent disk for each peer, so that one link does not fill its report. A slow disk at the far end no longer excuses a broken link.

**A second cause.** A scenario with the seed's shape still failed under 2 of 25 scenario seeds, because [a range kept choosing a leader that could not win](successor-that-cannot-win.md). With that mended, it passed under 40 of 40.
The seed itself was not run again, since it draws other faults in another build.

**A bad link of one disk alone** was [taken out of the simulation](../checks-before-0.2.md), and stays out, since no network can cause it. In a cluster of three real nodes, `ss` showed three connections from each storage node to storage-1, with one disk and with four.
The client keeps them by node and lane, and a call's disks are named only inside TLS. `disks_share_one_connection_and_stop_one_by_one` counts the connections through a relay. What can befall one disk alone, a stall or slow or failing calls, is still in the simulation.

**The tests.** `test_jobs_end_beside_a_dead_disk_0_and_a_leaders_cut_links`, `broken_links_are_judged_by_node_whichever_disks_run` and `a_job_ends_beside_a_dead_disk_0_and_a_leader_that_is_cut_from_two_nodes`.
