# A busy node is not a dead one

**Problem.** Five nodes with about 680 ranges shared one core. After ten seconds of overload they held 45 to 56 elections a second for as long as they were watched, and half of all later requests failed.
Each group judged its leader alone, by a probe of 500 ms. An election costs far more than an idle group, and makes other groups' probes late. But a dead leader must be replaced as soon as before.

**Tried, and not in the product.** A probe, pre-vote or heartbeat times out only once its node has answered no call of any group for that time, and after eight times as long at most. A leader likewise waits longer for a quorum whose nodes answer late. A replica repeats no campaign or search that is still open, unless a voter's node is silent.

| Tried | Elections a second, in the six tens of seconds after the burst | Of 30 requests after that |
|---|---|---|
| Nothing | 55, 46, 51, 56, 51, 45 | 15 failed |
| The above, with silence measured by the timeout alone | 37, 58, 59, 40, 33, 18 | None failed |
| Silence lasts at least twice what the last answer took | 26, 51, 61, 43, 19, 10 | None failed |
| Also no quick probes of a busy node, and no heartbeats for an idle leader's late probes | 32, 53, 48, 20, 14, 12 | None failed |

Each is one run on a busy machine. A second run of the third row had 34, 66, 34, 18, 12, 10, and no failed request. The script allows under 10, so it held in one of those two. The last figures count the first leaders of new ranges too, which were nearly half of them.

- The second row failed in simulation at round trips of 1.3 s. Only three calls to a node are under way at once, so late answers are also far apart.
- The fourth row gained nothing clear, and failed the same simulation, since the probes that it spared were the answers that showed the node alive.
- A limit on a node's campaigns was not built. Groups with no quorum would hold its places, and a dead node's thousand groups would have to queue.

**Why it was left out.** Its test had twenty busy groups on five simulated nodes, whose round trips rose slowly. It passed with the default seed at 1.3 s, but 20 of 40 other seeds held elections, and 29 of 40 at 0.6 s.
The first to go seem to be leaders that step down. The likely cause is that a leader judges its quorum as busy anew at each tick, so one gap between answers ends its patience. A frozen node still lost all twenty groups within a second.
