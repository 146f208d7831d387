# Keeping a job's p99 and rate

**Problem.** The status page could not say whether a job had kept p99 under 50 ms. Its samples lived in the tab for five minutes, and control's leader kept ten seconds.
A node that was frozen for 1.8 s of every 1.9 showed 25 ms.

## Where the samples live

Only the last option was built. The sizes are arithmetic, at about 30 bytes a sample.

| Option | Against it |
|---|---|
| Leave it to Prometheus | The command could not name the worst ten seconds |
| In the leader's memory | A change of leader loses it, and failures are what one wants to see |
| One series for the cluster, in control's state | Merged samples would straddle jobs, so a job could be blamed for another's spike. A paused job would show another's rate |
| 360 samples for each job | 32 MB after `reprotect --all` on 3,000 tenants |
| The same, within a shared budget of 36,000 | With 3,000 open jobs each has 12. The worst ten seconds are kept apart, and stay exact |

The leader commits a sample every ten seconds, so its death loses up to ten. Leaders that were killed in mid-job left gaps of about 3 and 5 s.
The command does not wait for the last sample, which would add two seconds to every job. The leader adds its unfinished sample to each answer instead.

## Stalled nodes

Control already took a node's clients as waiting while its renewal was overdue. That misses every stall that fits between two renewals.
Now a node that has clients sleeps 10 ms at a time, and reports each wake that is 20 ms late. Control spreads the node's usual requests over that time, less what it has presumed already.
The pace does not use these presumed waits.

One of five nodes was frozen again and again, under 200 reads and 20 writes a second. Each row is one run, on a machine with five times more runnable threads than cores. The new code ran as a debug build.

| Frozen | Code | Clients' read p99, worst ten seconds | Worst node in `status`, after the first freeze | Cluster's read p99 |
|---|---|---|---|---|
| 1.8 s of 1.9 | 8b37ca8 | 1,802 ms | 40 to 106 ms | |
| 1.8 s of 1.9 | New | 2,425 ms | 1,966 ms | 1,835 ms |
| 0.2 s of 1 | 8b37ca8 | 451 ms | 36 to 212 ms | |
| 0.2 s of 1 | New | 205 ms | 196 to 458 ms | 197 ms |

The figure is still too low if a request waits through two stalls, or its client hangs up first.

## The page at scale

With invented answers for 1,000 nodes, 3,000 tenants and an hour of samples, Chromium's main thread worked for about 70 ms a second.
The first design showed the 24 worst nodes. Forty dead ones then hid the four that were slow, so each state now gets a share of the tiles.
