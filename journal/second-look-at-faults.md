# What a second look at the fault run found

**Problem.** The fault run checked clients' histories and the disks, but not retention, key states, garbage or what the audit
contains. It passed while clients of healthy nodes waited up to 8.9 s and got 503s, because it showed all overlapping faults as one line.

**Added.** A check for each of those four, and a report that names each combination of faults under which clients suffered.

| Found | Cause | Change | Options not taken |
|---|---|---|---|
| One range gave no answers for good (1 round of 23 on 8-core machines) | A leader removed itself and then split. It kept the child's rows without being a founder, so when it was later added and elected, nothing served the replica. A learner could do the same | Only a founder keeps the child | Forbidding the split covers no learner. Erasing the rows afterwards races with the invitation |
| A node was drained again after `node resume`; in another round one was evicted again | The order had gone to several voters, and one copy sat out a partition. Inferred from the timelines, and reproduced on the state machine | Control remembers its last 4,096 reversible orders | An expiry time would trust clocks |
| Waits as long as the fault (5.7 and 7.2 s) when a node took no connections but could open them | Its appends kept its followers content, and no other gateway could reach it | A leader asks two peers once a second whether they can reach it, and hands over. The longest wait in 6 rounds of one-way faults was then 2.0 s | A flag on every append's reply is quicker, but changes Raft's messages for a rare fault |
| A node cut off from control's leader alone lost its lease, and answered 503 | Followers only named the leader. Found by reading; the earlier 503s had left no detail to confirm it | A follower relays the renewal when some voter is suspect | Always relaying triples the load of a leader that is merely slow |
| Default retention up to 15 minutes short | A slow node was gateway and leader, so both opinions on the time were its own. Found by reading: a node with a false clock has just restarted and rarely leads, so the run did not meet it | The gateway takes control's clock if that is later, by at most 15 minutes | With no bound, a jump of control's clock would lengthen `COMPLIANCE` retention for good |

**Wrong at first.** The audit check expected an entry for every chunk read after a revocation, and found 6 or 7 of 8. Those were
answered from a gateway's cache of plaintext, which uses no key. The check now reads through gateways that have not seen the chunk.

**Left as it is.** `audit verify --repair` still follows flipped bits on a key node: a copy that healed itself would hide tampering.
With two storage nodes of five out at once, a chunk with only two copies, or a range with a voter still recovering, must wait for one.

## The independent check of 8ae8366

27 of 30 rounds on one machine passed, with fresh seeds, 800 faults, 647 jobs and 4.3 million checked operations. No data was lost, no answer was wrong, and no key went early. The three failures are open:

| Seed | Finding |
|---|---|
| 284172 | After `pki renew` in the middle of an upgrade, a certificate had one signature and did not verify. The manual now gives the order, but the command does not refuse |
| 789570 | A backup from before a voter was replaced gave no leader, and `status` asked for the retired node and not for a newer backup. The newest backup brought everything back |
| 199633 | One revocation took 7.3 s against a limit of 6, with a key node frozen, on a machine with a load of 60 |

On nine separate machines, 17 power cuts of one node or of every node of a kind, four partitions and then a cut of all nine broke no promise in 309,246 checked operations. 45 certificates verified.
