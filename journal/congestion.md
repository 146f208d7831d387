# A limit for a congested cluster

**Problem.** [On 495 machines](thousand-machines.md), a load a little over what the cores could do left a sixth of it served. A gateway had 85 requests a second. Its own limit lets 24 work, and stops counting one after 200 ms, so it never closes under 120 a second.
Calls then took over 100 ms, and each brought a probe, a retry or a relay: 250 probes and 150 relayed calls a second on each node.

| Option | Verdict |
|---|---|
| Count stalled requests always | Not built. One range's failover would then close every gateway |
| Each gateway judges by its own probes | Not built. It watches five peers. With a tenth of the machines starved, about one gateway in a hundred would refuse clients for nothing |
| A budget for probes | Not built. It would slow the collapse, but the excess must still be refused somewhere |
| **Control takes the median over all nodes' probes, and sends one limit with each lease** | Chosen. It costs no call, and only a fault that most nodes share can move it |

## On machines

The question was whether the limit stops the collapse, which needs cores that are not shared with builds. A hundred one-core machines got 153 requests a second each, for two minutes. A trial switch turned the limit off for the middle 40 s. No answer was wrong.

| Seconds | Limit | Served in each ten, % | Read p50, ms | Median probe's wait, ms | Probes a second, a node |
|---|---|---|---|---|---|
| 0 to 40 | On | 67, 78, 79, 81 | 1,016, then 172 to 193 | 85, then 19 to 31 | 24, then 11 |
| 40 to 80 | Off | 88, 73, 66, 65 | 1,114, rising to 5,243 | Rising to 405 | 90, then 150 |
| 80 to 120 | On | 34, 74, 80, 82 | 152 after the first ten | 21 to 33 after the first ten | 30, then 10 |

The limit levelled off at 8 to 10 requests a gateway. Without it, the first ten seconds look better only because queues were filling, and what they held failed later, in the ten with 34%.
It has not run on 495 machines. A refusal could still take 2 s: a gateway that has refused nobody for a second lets its queue grow again.
