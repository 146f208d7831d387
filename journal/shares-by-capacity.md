# Shares follow capacity and speed

Shares by speed and the rule for falling behind have since given way to [one finish line](one-finish-line.md).

**Problem.** Every node got the same number of groups. Three disks of 500 MB beside three of 3,000 filled completely. The slowest node sets a
job's time, and swept 240 MB/s where the median did 750. An emptied node pulled its 800 GB alone, and a dead one was rebuilt only after
`evict_after`.

**Chosen.** Each node has a share: its capacity over the median, times its speed over the median if that is lower. A move is made only if it
lowers the sum of `groups * groups / share`, so planning ends, and equal shares give the plans of before.

| Input | Options | Chosen, and why |
|---|---|---|
| Capacity | Free space (falls as groups arrive, so moves oscillate); stored plus free | The second. It is recorded only when it changes by a tenth, and ignored within a fifth of the median, since file systems are shared |
| Speed | The leader's running average (lost with the leader); each node's bytes over its time in one job | The second, against the median of that job, so that a pause or a cap cancels out. A node that restarted or was sick meanwhile keeps its old figure |
| Behind in a job | Present rate (bursty); bytes left over bytes done | The second: all nodes began together. It is set at 1.3 times the median and cleared at 1.1 |
| A dead node in a job | A shorter `evict_after` (a reboot would cost its disk); move its groups early | Move early, after a tenth of `evict_after`. If it returns, balancing gives its groups back |

**Not measured.** These were checked in the planner's tests alone. There the small disks get a seventh of all copies, to within one group
each; a node at half speed goes from 30 groups to 15 or 16; and an emptied node's 30 groups go to at least 15 others at once.
