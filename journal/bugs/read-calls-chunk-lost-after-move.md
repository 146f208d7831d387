# A waiting read calls a chunk lost just after a move

**How it showed.** Seed 201956 at a5c13018: "P1: node 14 calls a live chunk lost". No data was lost. A client would get a 503.

| Time (s) | What happened to the chunk, in group 40 on nodes 11, 12 and 14 |
|---|---|
| 1.78 | Node 14 has no copy, 12's rots, and 11 loses power with the only good one |
| 3.49 | The read begins, and waits for 11 |
| 10.66, 10.78 | Nodes 12 and 14 answer `Damaged` and `NotHere`, in epochs 5 and 6 |
| 10.788 | Node 15 replaces 11, which has only just restarted, without the chunk. Epoch 7 begins |
| 10.844 to 10.852 | All three members fetch the chunk from 11 |
| 10.868 | Node 15's `NotHere` arrives, sent before it had stored its copy. The read ends as `Missing` |
| 10.872 | The oracle finds synced copies on 14 and 15 |

**Cause.** `fetch` waits 2 s before it believes that all members lack a chunk. It counted them from the read's start, and
kept answers from earlier epochs. So a read that had already waited gave up at the new member's first answer.

**Fix.** An answer counts only in the epoch in which it was asked for, and the 2 s begin again with each epoch.
Dropping old answers alone would not do: asked again at once, 14 and 12 still lacked the chunk.
A wrong guess was that 15 had answered while it was the move's target. Reads never ask a target.

**Tests.** `a_read_from_before_a_move_gets_a_chunk_that_is_repaired_just_after_it` in `replicas/tests/missing.rs` got
`Err(Missing)` without the fix. The seed passes at a5c13018 with the fix applied only to chunks whose id begins as this one's does, which
keeps the run the same up to the failure. The read then gets its bytes at 11.212.

**What remained.** A read asked no former member, so it still ended as `Missing` if repair took more than 2 s. That was [fixed later](read-asks-no-former-member.md).
