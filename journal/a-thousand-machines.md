# A thousand machines: retries kept the cluster down

**Problem.** On 1,000 machines the cluster gave no wrong answer, but twice stopped serving until its load ended. Both times a few
machines were full, and everyone else's hedges, retries and probes then filled the key nodes. Control lost its leader, and leases ended.

There were 987 storage nodes (837 with one core, 150 with two) and 13 key nodes with two cores each, which is under what
[scaling](scaling-estimates.md#sizing-key-nodes) advises. At this size the machines' network opens a tunnel anew for any pair that has been silent
for half a minute, and reported dead links to one to three machines at a time. Every storage node sent its share of the load. In each run with a job, five
storage nodes and control's leader were killed for 12 to 15 s.

| Step | Build | What happened |
|---|---|---|
| Start | 3425362 | The nodes that were looked at were ready in 10 s. 9,870 groups |
| Preload, four writes at once from each node | | Nine in ten gave up after about 80 s: the catalog did not answer. A second try, two at once, made under 10 writes a second on each |
| 13,800 skewed reads and 3,700 writes a second, 130 s | | Errors from the first second: 84% in all. The command that started the job got no answer, but the job ran. The key was destroyed 40 s after the load ended; the certificate names all 987 disks and 358 GB. All 37,985 objects that were read back were right |
| 1,060 uniform reads and 280 writes a second, from 265 of the nodes, with kills and no job | | No error; p99 246 ms. The others missed the start time, which was my mistake |
| 3,900 uniform reads and 1,050 writes a second, 85 s | With an early form of the bounds on lookups and probes | Revoking took 4.7 s, and 66% of requests failed. The disks were clean (353 GB, a median of 4 MB/s a node), but the proof had not ended after 115 s. 245 of 14,078 objects could not be read back during the outage. None was wrong |

**How we knew.** Each node counts its calls. These are the mean node's, a second:

| Call | Third step | Last step | Needed, about |
|---|---|---|---|
| Asking control where a range is | 120 | Under 3 | 0 |
| Probes | 20 | 14 | 0 |
| Catalog reads | 47 | 6 | 15, 4 |
| Key calls | 3 | 37 | 5 |

- Any call to a range that took over 100 ms asked control whether the range had moved, five times a second for each range, for 64 ranges each time.
- A key node with no lease refuses at once, so each of a sweep's calls tried all 13 key nodes five times a second. The key nodes were 88% busy, counting what
  their host stole.
- Each node probed each silent peer five times a second.

**Chosen.** Every such call now has a budget that shrinks as the cluster grows.

| Calls | All nodes together make at most |
|---|---|
| Asking control about a slow range | 250 a second, unless a former voter says that the range has left it. A node also has only two lookups under way |
| Hedges and retries of key calls | 100 a second for each key node, for each of four kinds of call, after 12 that a node has saved up |
| Probes of one peer | 250 a second |

**The bounds have not been run on 1,000 machines together,** as the allowance of machine time was spent. On one machine, with 120 storage nodes in a job under
load and two of three key nodes killed, one run each:

| | 3425362 | 88f769a |
|---|---|---|
| Key calls a second | 7,308 | 1,155 |
| Probes a second | 1,285 | 479 |

**Not done.** A hot range's leader on one core must shake hands with 987
gateways whenever it changes, and hedges to its followers add to that; this is the likely cause of the preload's failure, and is not mended.

## First tries alone could still end the leases

**Problem.** Control and the key service shared one runtime, which runs tasks in turn. So each of a renewal's many steps waited behind every key call
and handshake that was ready. A revocation is the worst moment: every custodian connects, and all nodes must reach control.

**How we knew.** 150 storage nodes ran on one machine, with each key node on one core. To stand in for 1,000 nodes and their tunnels, a patch that was not kept made a key node
burn 2 ms on each call from a storage node, renewals too, 0.3 ms on a probe and 6 ms on a handshake. The load was 2,000 uniform reads and 200 writes a second of
20,000 objects of 1 KiB, for 30 or 40 s, with a job from the fifth second. Each second, 15 nodes were asked whether they held a lease. Other work shared the machine. One figure is one run.

| Key nodes | Design | Samples with no lease | Elections | Requests failed |
|---|---|---|---|---|
| 3 voters | One runtime | 76%, 85% | 0, 0 | 95%, 95% |
| | A second runtime for key calls, after their handshake | 50% | 2 | 79% |
| | **For handshakes too** | 0%, 14%, 0% | 0, 1, 0 | 72%, 78%, 70% |
| | The same at niceness 10 | 0% | 0 | 66% |
| 3 voters, 4 without a vote | One runtime | 70% | 2 | 75% |
| | Voters are asked for keys last | 54% | 1 | 65% |
| | **Second runtime** | 0% | 0 | 15% |
| 3 voters, 1.3 ms a call, leader killed at 15 s | One runtime | 57% | 2 | 76% |
| | **Second runtime** | 0% | 1 | 28% |
| 3 voters, no patch, a quota of 4% of a core each, 1,500 reads and 300 writes | One runtime | 54%, 74% | 0, 0 | 68%, 83% |
| | **Second runtime** | 45% | 0 | 82% |

In the first row, the leases were still gone when the load ended. In the run with 14%, they all came back under the load. The requests that still fail are more than the
key nodes can serve; most were never sent, as the load tool had too many under way. Only the run with seven key nodes and the second runtime finished its job under the load.

**Chosen.** Every key node shakes hands on a second runtime, and serves storage nodes there. Connections of the consensus lane, and those from key nodes, then move to the first.
So do control's handlers, or the Raft tasks that they start would stay among the key calls. No format changes.

- Niceness did a little better, but would put key calls behind a storage node on the same machine.
- Asking voters last did not save the leases, and the voters stayed 71 to 88% busy. It does nothing for a cluster that has only voters.
- Five storage nodes and three key nodes on four cores, under 3,000 reads and 500 writes a second, were no slower: in four runs each, a job took 2.0 to 3.4 s before and 2.0 to 2.8 s after.

**Still open.** A new connection for leases or Raft has its handshake among the key calls. Nothing sheds key calls whose callers have given up. Under a CPU quota the gain is small.
None of this has run on 1,000 machines.

## Wrong guesses

- *A rehearsal with 987 processes on 150 machines will find the trouble.* There the job ended in 47 s with a storage node and control's leader killed, and in 9 s with
  none. No request failed, and all 318,738 objects read back. But p99 was 1.0 to 1.3 s with the kills, and I put that down to seven nodes sharing two cores.
  The only change that it led to was to hedge among three key nodes before all.
- *Thirteen small key nodes will do for a light load.* They might for the calls that were needed.
- *Fifteen minutes is enough for the run.* Adding 837 machines took 11 minutes, sending them a build 2, and fetching results 1. A preload that gives up at its
  first lasting error cost another 7.
- *A CPU quota makes a small key node.* At 2.5% of a core, 13 key nodes lost 75% of the leases, also with voters asked last or key calls apart (the chosen design was not tried). A quota stops all threads together, and the budgets for retries and probes assume whole cores.
- *Key calls are what delays control.* Moving them alone left half of the leases lost. The handshakes after a revocation had to move too.
