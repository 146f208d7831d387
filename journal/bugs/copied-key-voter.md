# A key voter and a copy of it each made a majority

What [the fix for storage nodes](copied-disk-makes-two-majorities.md) left; found by reading it, and shown on Raft alone. It has no script.

**How it showed.** The copy and a third voter committed. The old leader and the original still heard each other, and confirmed a read that lacked that entry.

**Cause.** A key node gets its start from control, after it has opened control's log, so its calls named none.

**Fix.** A voter numbers its own start, above any that its peers name, with random low bits. The checks of storage nodes then apply.

| Danger | Answer |
|---|---|
| A peer that restarts forgets the numbers | Each answer to a recovery carries them all, and a last round during which one changed is made again |
| A process that has died outranks the one that lives, as after every copy that control refuses | A voter that hears of a later number starts its replica again, and recovers under a new one |
| A copy that can never recover puts the original out | The number is taken only once there are enough answers |
| An ordinary restart is outranked by its predecessor, whose number only a silent peer knows | The number is at least the date. A wrong clock costs at most that second recovery |

**Not taken.** Ending the process that is outranked: an accidental copy would then stop a healthy node. Learning it from a refusal: a copy that nobody can call would keep taking the vote back.

**Cost.** Voters that start together may repeat their last round. One that has just restarted confirms reads a round trip later. A copy costs the original one recovery, which of three voters needs both others.
Voters of earlier releases send no numbers, so the fix holds once all are upgraded.

**Tests.** `a_key_voter_and_its_copy_give_no_old_answer`, and one for each of the first three dangers: `a_key_voter_that_restarts_learns_of_the_copy_again`, `a_key_voter_votes_again_once_its_copy_is_gone`
and `a_key_voters_copy_that_cannot_recover_puts_nobody_out`. Each failed with its part switched off. The repeated round and the date have no test of their own.
`key_voters_lose_no_write_and_give_no_old_answer_beside_copies_of_one` adds copies to the random faults: without numbers it found a stale read within 40 seeds, and with them 300 pass.
`test_a_voter_votes_again_after_its_copy_was_refused` passes on real processes.
