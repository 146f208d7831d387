# Exactly-once commits and condemned chunks, from two floors

**Problem.** Rule 9 needs each range to remember replies, and rule 7 needs it to know which writes can still commit.
Neither may use a clock, and neither table may grow with traffic.

**Chosen.** Every call from a gateway carries its start and two floors: the lowest commit that it may still retry, and
the lowest upload that is still open. A range keeps one row of floors for each gateway, plus the replies at or above
the commit floor: usually one or two. Both halves of a split get a copy, so a retry finds its reply in whichever half
now holds the key.

| Option | Why not |
|---|---|
| Look for the version that the commit made | It may have been deleted since, which is rule 9's very case |
| Keep replies for a time | A frozen gateway can wake after any time |
| All of a gateway's replies in one row | One commit stuck in a failover holds the floor while thousands follow, and each would rewrite the row |

**Forgetting a deleted write also waits for the floor.** At first it seemed that a released write needed none, as it
had committed already. But a gateway discards a write whose outcome it never learnt, and that write's commit may still
be on its way. So one test serves garbage, repair and the scrub: no row lists the chunk, and its write is below the
floor. An idle gateway sends no floors, so the leader asks it, or takes the next start from the view.
For an evicted node it closes the writes in question and [no more](simulation.md#a-node-that-could-not-write-after-it-rejoined).

**Limits.**
- One slow upload holds its gateway's write floor, and so delays the garbage of that gateway's later writes.
- So does a dead gateway, for its last few writes to each range, until it restarts or is evicted.
- The order to drop copies is sent once, after the commit. If a leader dies in between, the scrub finds them.
