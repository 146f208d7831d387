# A rebuild filled the other disks

Found by a model-run test on real processes, with no script.

**How it showed.** With one of five nodes dead, the other four filled up.

**Cause.** A move went on for as long as its target took any record, which is just as long as it takes clients'.

**Fix.** A node whose room for new data is under a twentieth of what it stores says that it cannot fill more groups, so control ends the moves to it and `status` names it. Until control has heard that, the node refuses a moving group's copies at a 32nd. At first neither held while a job was open, which [filled disks in a short outage](../rebuilding-around-a-reboot.md). A node's own refill is not limited.

**Cost.** In a cluster that would end up over 95% full, some groups keep two copies until disks are added, and a drain or an eviction waits as long. That used to begin at 100%.

**Test.** `test_a_rebuild_leaves_space_for_clients`, on real processes.
It was expected to fail before, and passes now.
