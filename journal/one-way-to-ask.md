# One way to ask a peer

**Problem.** At three times its capacity the cluster finished 1 to 40% of what it could. After a restart of 150 machines, retries multiplied catalog writes by five. One key node that refused
at once took p99 from 2 to 291 ms, through a budget that had been added to stop such floods. Ten hedgers and ten opinions of "slow" did not know of each other.

| | 021fbf0 | Now |
|---|---|---|
| Hedgers between nodes | 10 | 1, `Net::ask`. The view's long poll and the relay of renewals still pick their own peers |
| Retry budgets | 3 | 1. Probes and questions about routes keep their rate limits |
| Opinions on whether a peer is slow or dead | 10 | 1 score, with the view's marks as an input. Raft's election timers and a link's own watch remain |
| Timed gaps in batchers | 3 | 1, for Raft's confirmations |
| Named times in `net`, the key client, `replicas`, the catalog's client and the finder of control's leader | 58 | 51 |
| Named times in the whole product | 225 | 258, with the features added meanwhile |

## Choices

**When to hedge.** Each caller had four times its mean, within its own bounds. Now a streaming estimate of the kind's 96th percentile, so a hedge rate of 4% fits a budget of 10% by construction.
The 90th percentile gave no gain on 60 machines ([aged runs](aged-runs.md)).

**What is free.** A budget that is a share of successes is empty just when a peer refuses everything. So the first round is free, as are moving on from a silent peer and four redirects.
My first version charged for redirects. On paper a failover then spent the saved tries on followers that had no leader yet, and waited half a second for each further one.

**A hedge without budget** first waited 300 ms, like a retry. That left every kind with a longer hedge, such as chunk writes, outside the budget. It now waits four of its own delays.

**Tries without budget** were first bounded for each question, at three a second. With most ranges out of quorum, a node had a thousand questions open and sent 4,200 calls a second.
One bound for the node would let a dead range starve the failover of another. So questions of a kind share three tries a second *to each peer*, and a success there lifts the wait. In the test, 100 refused questions make about 245 calls in 5 s, where they made about 1,900.
Background questions share theirs over all peers, spaced by the cluster's size, and leave most saved tries to clients. That restores the bound of 021fbf0's flood test, which another model's reading found weakened.

**Moving on from a peer that shed the call** was free in the first round, so an overloaded leader made each call into five. It is paid now.

**Retries at one layer.** A chunk's read or write retries, and the key calls under it try each key node once.

**Measuring a call's wait.** The time from reading a frame to starting its task is nearly zero under any load, since tokio runs a task that was just spawned first. The real queue is in socket buffers.

| Option | Why not |
|---|---|
| Time from the read to the first poll | Blind, as above |
| A timer or a yield that measures the runtime's lag | Wakes an idle node, and misses the sender's queue and a frozen process |
| Deadlines on the wall clock | A jump would refuse every call |
| The sender's steady clock, against the quickest recent call on the link | Chosen. A sender whose clock had stopped is refused for up to 2 s |

**Strain is gone.** Its gain had been within the noise. What did show a gain is control's mark on nodes whose own clients wait long; see [aged runs](aged-runs.md).

## What it gained by itself

In the key client's test, with 150 nodes in the view, a key node that refuses at once or is frozen adds under 10 ms to p99, where refusing added 289. Overload is in [admission](admission.md).
Shedding at the server has unit tests, but no run has shown its gain apart from admission's.
