# A job waited on a dead disk beside a cut link

**This is open.** Seed 12014809 of 8d5334d7 and of 7fb1d5f4 failed P6's check that a job ends unaided beside a defect.

**What the trace shows.** Five storage nodes had two disks each. The first disk of node 13 was dead, and node 14 was cut off from some peers. Moves of groups then failed with "no answer in time" on nodes 11, 13 and 14.
Control made no further move after second 96, and no node logged that it limped. The job still waited for the dead disk's report five minutes later. It named that disk as its blocker, and destroyed nothing.

**The cause was not found.** A guess is that too few peers complained of node 14 for a mark, and that no move around it was left. Whether 1ac928bc has the same fault is not known, since a seed holds for one build only.
