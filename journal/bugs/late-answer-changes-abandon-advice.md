# One late answer changed whom `status` advised abandoning

CI found it on a busy machine. It has no script.

**How it showed.** In `status_needs_no_leader_and_names_the_way_out`, one `status` advised `node abandon key-1`, and the next did not.

**The cause.** A recovering voter published the silent voters of its last round alone, and a round waits 500 ms. One late answer so made two of three voters silent, and the advice went away. With five voters, it would have named a running node to abandon. That this is what happened in CI is inferred; the mechanism is shown in Raft's own harness.

**The fix.** A voter that was heard in the last five rounds is not named beside one that was not. Only the advice changes: what a recovery waits for is still judged round by round.

**The cost.** A second voter that dies is named up to five seconds later.

**The test.** `one_late_answer_does_not_name_a_voter_beside_the_dead`.
