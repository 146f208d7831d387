# A job waited on a dead disk beside a cut link

**This is open.** Seed 12014809 of 8d5334d7 and of 7fb1d5f4 failed P6's check that a job ends unaided beside a defect.

**What the trace shows.** Five storage nodes had two disks each. The first disk of node 13 was dead, and node 14 was cut off from some peers. Moves of groups then failed with "no answer in time" on nodes 11, 13 and 14.
Control made no further move after second 96, and no node logged that it limped. The job still waited for the dead disk's report five minutes later. It named that disk as its blocker, and destroyed nothing.

**The cause was not found.** A guess is that too few peers complained of node 14 for a mark, and that no move around it was left. Whether 1ac928bc has the same fault is not known, since a seed holds for one build only.

**On real processes.** A model-run test later showed such a wait with `repro/open/limits-dead_disk_0_hides_cut_links_and_stops_jobs`. Jobs ended if disk 1 died in place of disk 0.
By reading, `findings` in the planner's `symptoms.rs` drops the reports of further disks, so it counts one broken link where there are two. The proposed fix lets any running disk stand for its node. It was not tried, and the seed itself was not traced again.

**The test.** `test_jobs_end_beside_a_dead_disk_0_and_a_leaders_cut_links` is expected to fail.
