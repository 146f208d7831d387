# A restarted voter shuns those it could not hear

**Problem.** Rule 11 has a restarted voter hear from enough others to overlap every quorum. That covers what was
decided before the restart, but not a promise that is still in someone's hands. With five voters:

1. Leader L sends an entry to V alone. V acknowledges it, and is then rolled back.
2. V hears from A, B and C, but not from L. None has the entry, so V may vote again.
3. L reaches A, counts L, V and A, and acknowledges the write.
4. V, B and C elect a leader without it.

A forgotten vote for an unheard candidate does the same. This was found on paper, and then reproduced: with the
rule as first written, `rule_11_an_unheard_leader_cannot_count_a_forgotten_acknowledgement` lost the write in 3
runs of 3.

**Options.** Only the last was built.

| Option | Verdict |
|---|---|
| Hear from every voter | One dead node keeps every restarted one out. Restarting everything with a node missing never ends |
| Wait until old acknowledgements have expired | P1 would depend on clocks |
| Carry restart counters on every reply, and have the leader discard old acknowledgements | Needs a way to lower one follower's progress inside openraft, and costs bytes on each message |
| **Witnesses shun the unheard** | Free when everyone answers; at worst one election |

**Decision.** If some voters stay silent for half a second, V asks again and names them. Each witness then gives
them no vote and no acknowledgement until they say that they neither lead nor campaign, which a follower says at
once. The witnesses overlap every quorum, so V's old promise cannot be part of one. This is stricter than the rule.

Three more things that the rule does not say:

- A recovering replica takes no entries either. It may have forgotten a vote that bars the leader who sends them.
- A split that is applied again after a rollback makes a "new" replica that has lived before. So a founder skips the
  recovery only if the split's index is beyond all that the parent's witnesses reported. A fresh split needs no survey,
  and had a leader within 50 simulated ms with two of five founders down.
- A clean stop counts only if the log ends with its mark, and only for replicas that had finished recovering.

**Each part has a test that failed when it was taken out** (`crates/base/raft/tests/groups`):

| Taken out | `rule_11_...` |
|---|---|
| Enough witnesses | `a_rolled_back_voter_waits_for_enough_witnesses` |
| The floor on logs | `a_rolled_back_voter_votes_for_no_log_behind_its_witnesses` |
| The highest term | `a_rolled_back_voter_adopts_the_highest_term` |
| Shunning | `an_unheard_leader_cannot_count_a_forgotten_acknowledgement` |
| The check on splits | `a_split_applied_again_makes_a_replica_that_must_recover` |
| The mark of a clean stop | `a_recorded_clean_stop_needs_no_witness` |
| The incarnation in a replica's id | `a_wiped_node_does_not_answer_for_its_old_id` |

The first test of shunning passed without it: the old leader timed out before it could do harm. It was rewritten.

**Price and limits.**

- Of three voters, one that crashes cannot return while another is down or wiped; of five, while two are. It takes a
  clean stop or the operator's override.
- Voters that are themselves recovering count as witnesses, or a restart of everything could not end. So a write can
  be lost if every holder of it is either rolled back or unreachable, which is a majority at fault.
