# Tests that changed with majority reads

A model that wrote none of the changes from 54f01caf to bf2501f5 read them, and ran no test.

| Test | Change | Verdict |
|---|---|---|
| Promise P4, rule 4, their oracle | Written-off chunks are excused | Weakened by design. The oracle counts them, so it could excuse the wrong one |
| Promise P5 | `confirm-time` while every clock is ahead ends new dates early | Limit widened, and stated |
| Promise P1, its oracle | Moves may leave chunks behind after a short rollback, or past a limping member | Weakened by design, and missing from P1's limits. A kept copy and control's doubt are still required. The oracle trusts the product's `is_source` |
| `a_merging_range_serves_while_its_neighbour_has_no_majority` | No longer forces the freeze, and passes | Narrower. A late freeze remains possible, and lost its test |
| Simulation's damaged file | After seeds failed, a deleted superblock of `control/` or `audit/` becomes an empty file | Weakened. It vouches beforehand, so the refusal goes unchecked there |
| Raft's budgets of calls | 370 and 550 a second become 633 | Widened by design. Reads tighten from 11 to 2 ms |
| Load tool | Remembers 4 million overwritten objects | Weakened, and stated. Stale reads of others pass |
| Four of disk quotas | Two replace them, in memory | Weaker. They no longer check a real disk, other errors passing through, or that trials are rare |
| Five of purges | Four of merges replace them | Forced, but weaker: steps 20 to 109 get every ninth power cut. Nothing replaces old views during reclaiming, or rows that do not fit |
| `a_slow_reader_is_served_and_a_trickle_is_not` | Runs on a crowded node | Forced. Otherwise the timeout is eight times longer, and tested |
| Storage nodes cut from control's leader | Probes are lost too | Forced; same assertions |
| Evicted node forgets its keys | Bars a member that the range can spare | Set-up mended; same assertions |
| API description | Marked fields may be absent | Slightly looser; forced by old signatures |
| Promise: rule 13 | A majority's logs suffice | P2 unchanged; checks added |
| Nodes ahead, slow or paused; surges | Deleted or replaced | Forced: those mechanisms went |
| Failed log write, snapshots that do not fit, ballasts, relays' holders | New set-ups | Forced; as strict |
| Exposed objects after an archive or restore | "Read" replaces "unknown" | Stricter, but neither checks "unknown" now |
| Wrong CRC64NVME | Expects `BadDigest` | As strict |
| Simulation, fault run | More faults; no node is resumed during the last outage | Stricter, but old seeds draw other faults |
| Known issues | Failed set-ups fail; seven expected failures must pass | Stricter |
| Restart model, admission, rule and sync removal, CI | Moves and additions | As strict |

Since then `confirm-time` was removed, P1's limits name both cases, and the merge gets a power cut at every step. The other weak rows stand.
A second reading found three later changes as strict: the dates below, the clock of a thawed node in the simulation, and that `the_hedge_follows_the_slow_end_of_its_kind` keeps its band for other lanes, and has one as narrow for clients' calls.

## Two tests that failed once

- `test_aws_cli` found that a second `sync` uploaded four files again. The access log showed that they were written at 16.08 s and uploaded at 16.99 s, and dates are whole seconds, as on S3. The source files now have whole seconds too.
- `test_a_node_of_four_that_is_being_evicted_gets_no_new_names` failed its set-up, since all eight tenants' ranges waited. In four tries by hand, two of four ranges did. Tenants' ids are random, so that should happen once in 256 runs. It used to count as a skip, and the test is unchanged.
