# Putting two old disks back together lost ranges

A model-run test of a recorded load found it. It has no script.

**How it showed.** Two nodes of four ran on empty directories under load, and `status` showed `range-lost`. The operator put both real disks back, as the manual said. The second node was refused, and the outage went on.
With `evict_after=10s` the refusal lapsed. Then 13 ranges were lost with every real disk in place, and 86 of 200 sampled objects could not be read. b3f03b15 does the same.

**Cause.** Ranges had split or moved meanwhile, and got two voters on the stand-ins. The guard against a returning disk looked only at groups, which the rebuild of the refused node made whole. And the advice for `range-lost` did not say that the disks go back one at a time.

**Fix.** From format 6, a disk is also refused while a range that has lost a voter needs the node's present disk for its majority. The manual and `status` say to put the disks back one at a time.

**What failed on the way.** The advice first said to let each node settle. A model-run test showed that the first cannot if all three of a range's voters had missed their mounts.

**Cost.** A node whose stand-in is gone must start once on an empty directory first, as for a group.

**Test.** `a_returning_disk_does_not_take_a_ranges_majority` fails without the fix and passes with it.

The finder's case repeats the refused start for a minute, as the old manual had it, and so still reports the outage. The refusal no longer lapses. A copy that then follows the refusal's advice holds, and so does the control, which follows the manual.
