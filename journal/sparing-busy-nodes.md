# Sparing busy nodes, and what else sets the tail

**Problem.** On two-core machines at the reference load, p99 was 70 to 90 ms on twelve nodes with no job, and 250 ms on 150. The slowest node swept
at a quarter of the median's rate.

**How we knew.** Every call and request was traced on twelve machines.

- A round trip that the kernel answers had a median of 2 ms and a p99 of 15 ms under the load. So the tail is made inside the machines.
- Their host stops them for 15 to 30 ms at a time, in a rhythm of 100 ms, once they use more than about 1.25 of their two cores. A request meets four or five nodes.
- A small GET took 17 ms, of which 13 were the catalog: up to 10 ms for the next round of confirmations, and two round trips.
- Of the node's 0.6 cores, 0.07 went to bytes (ciphers, digests, copies) and 0.28 to other code in user space, with no symbol over 1%.

## What was tried

Runs differ by more than most changes do. So each setting was switched at random every two seconds, on all nodes at once, within one run of 150 s, and the 63 slices
were fitted by least squares. Figures are changes from 65 ms and from 0.71 idle cores, with their standard errors.

| Change | Read p99, ms | Idle, hundredths of a core | Kept |
|---|---|---|---|
| Rounds of confirmation 5 ms apart, not 10 | +3 ± 4 | −4.3 ± 1.5 | No |
| Ask the other followers after twice the usual time, not four times | +6 ± 4 | −2.9 ± 1.5 | No |
| Hedge chunk reads after 2.5 times the usual | +8 ± 4 | −3.7 ± 1.6 | No |
| Demote a late follower sooner | +1 ± 4 | −0.1 ± 1.6 | No |
| Catalog calls on a connection apart from chunks | +7 ± 4 | −3.3 ± 1.6 | No |
| No early fetch of a guessed chunk | −2 ± 4 | +1.1 ± 1.6 | No. The early fetch has still shown no gain |
| No gap between unwrap calls | −1 ± 4 | +0.5 ± 1.6 | No |
| `SCHED_BATCH` | +1 ± 4 | −1.0 ± 1.7 | No. One run by itself had shown 62 ms against 80 |
| Chunks of 256 KiB in large bodies | −7 ± 4 | +0.4 ± 1.6 | No: four times the chunks, for good |
| Large bodies rest 20 to 40 ms a MiB | −5 ± 4, and −7 ± 6 more at twice that | +1.1 ± 1.7 | Yes, at 30 ms, while p99 is over 40 ms. They then take about twice as long |

On 150 machines at 80% of the load, one run each, p99 was 82 ms, 82 ms with CUBIC for BBR, and 96 ms with one thread.

**Wrong guess.** I expected earlier hedges and shorter waits to cut the tail. Whatever adds calls lengthens it: a hundredth of a core is worth about 2 ms. That led to the
[profile-guided build](allocator-and-build.md). With it on every other one of 150 machines, those nodes took 0.44 cores and the others 0.50.

## Sparing

A node calls each of 149 peers about three times a second, which is too seldom to see that one is 30% slower. So each storage node sends, once a second with a reply, the share of
time that its request threads are awake. Callers spare a node that is 12 to 45% over the median up to nine tenths of its reads and new copies, and prefer others for quorums.
It also hands over its busy ranges. A table in control's view would have needed a new format, and would send every change to every node.

150 machines, 60% of the reference load, one job each, in this order:

| Build | Copies a node | Job | Read, write p99 | Slowest, median node |
|---|---|---|---|---|
| 0.1.0 | 3.4 GB | 52 s | 59, 55 ms | 65, 387 MB/s |
| Sparing, resting bodies and larger blocks | 4.3 GB | 45 s | 55, 51 ms | 105, 427 MB/s |
| The same | 6.4 GB | 37 s | 68, 61 ms | 190, 417 MB/s |

The least idle node went from 0.43 to 0.62 cores, and the slowest machines came to hold 5.4 to 6.4 GB where others had 8.3. **The gain in p99 is within the noise,** and the
three changes were not run apart. At the full load p99 stayed at 250 ms: there the median machine is full too.
