# Abandoning a voter could leave two leaders

**How it showed.** Six seeds of the restart model failed, and the model was then told to write off whatever the voters of the recovery's own list lacked. That hid a second leader.
Voters A, B and C become A, B, D and then A, D, E while C is down. B goes back to before that, and A is abandoned. B and C are a majority of the only list that they know, and D and E of theirs.

**Cause.** The rule for an abandoned voter took a majority of a list that may itself have been forgotten.

**Fix.** Before it does without an abandoned voter, a round asks every other node whether it has a replica (`Message::Find`), and asks those like voters. The longest log then names the voters, as always.

| Option | Verdict |
|---|---|
| Ask the voters in control's directory | It lags, and a change that has not been reported is the very case |
| Ask every node, and go on without the silent | The model loses a committed entry (`SilentNodesHaveNoReplica`, seed 3839) |
| Go on without one silent node, which cannot lead alone | It may hold writes that no order gave up |
| **Wait for every node that is neither abandoned nor evicted** | Chosen for ranges. A second node that is down keeps those ranges waiting, and `status` names it |

At first control did not wait so. Its list was a config and an old checkpoint, which may name voters that left long ago, so it asked them and went on. That left the bug open for control.

| Option for control | Verdict |
|---|---|
| Wait for every voter of the config | A config seldom names later voters, and may name one that never joined |
| **Ask every node for the voters of its stored view or log, take away those that any has seen leave, and wait for the rest** | Chosen (`member/voter_roll.rs`). A second control can serve only through storage nodes, and each of those has stored its voters |
| Also wait for most storage nodes to answer | It would close the case in which all that know are cut off. But the order must work with most key voters alone, and the same holds for no other order. Left as a stated limit, of which the order warns, with the storage nodes that it could not ask |

**The model** now writes off an entry only if no node but the abandoned holds it as a voter. It also fails if two leaders each have a quorum in no later term, and an aimed event changes the voters, forgets that and gives the order.
Its random draws changed, so the six seeds could not be run again one by one. With the search 40,000 seeds pass, of which a quarter abandon.

**Tests.** `voters_that_forgot_two_changes_of_members_elect_no_second_leader`, `abandoning_must_search_for_later_voters` and `the_search_must_wait_for_every_node`. The first fails under the rule removal `abandon-search`. The last two take the search, or its wait, out of the model, and both then fail at seed 3839.
`voters_that_only_storage_nodes_remember_are_not_left_to_lead_a_second_control` covers control, and fails under the rule removal `voter-roll`.
