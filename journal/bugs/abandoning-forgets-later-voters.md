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
| Also wait for most storage nodes to answer | It would close the case in which all that know are cut off. But the order must work with most key voters alone, and the same holds for no other order. At first the order only warned of this; see [below](#silent-storage-nodes) |

**The model** now writes off an entry only if no node but the abandoned holds it as a voter. It also fails if two leaders each have a quorum in no later term, and an aimed event changes the voters, forgets that and gives the order.
Its random draws changed, so the six seeds could not be run again one by one. With the search 40,000 seeds pass, of which a quarter abandon.

**Tests.** `voters_that_forgot_two_changes_of_members_elect_no_second_leader`, `abandoning_must_search_for_later_voters` and `the_search_must_wait_for_every_node`. The first fails under the rule removal `abandon-search`. The last two take the search, or its wait, out of the model, and both then fail at seed 3839.
`voters_that_only_storage_nodes_remember_are_not_left_to_lead_a_second_control` covers control, and fails under the rule removal `voter-roll`.

## Silent storage nodes

With every storage node down, two voters on old disks still led after `node abandon key-1`, and lacked a tenant. The roll call took silence for ignorance, which the model had already refuted for ranges.
The reason given above was a false choice. An order can work with most key voters alone and still not guess, if the operator says which storage nodes are gone.

**Fix.** It has three parts, and stores nothing new.

1. An order without a leader is refused until each storage node of the longest log has answered, or is named in it. An empty disk is an answer, and a failed read is not. The voters hold the gathered roll with the order, so a node that falls silent afterwards takes no evidence away.
2. A voter that finds an abandonment in its own log needs every storage node's answer, or a new order. Old disks can have that entry, and then went on with no command at all.
3. A new key node gets its vote only once a storage node has stored it. Otherwise voters could be replaced while all storage nodes are down, and a full roll call would find nothing. A voter on another disk, or in a restore, does not wait.

| Option | Verdict |
|---|---|
| Hear most storage nodes | That proves something only if most must store each new voter, so losing half of them would stop the replacement of voters. The rest could also serve under the other control |
| Accept the order, and wait | It would take effect at some later time, when the operator may have started the voter instead |
| A flag that skips the check | `skip-recovery` is that already. Names make the operator look at each node |
| **Hear all but those that the order names** | Chosen. It is the rule for ranges, and key rotations after such an order waited for the same nodes |
| Have two controls fence each other when they meet | Not built. Both have acknowledged orders by then, so it prevents no wrong answer. A view with unknown voters does not show that they still run, so acting on one could stop the only control |

**Cost.** If a storage node is down too, the command that `status` advises is refused, and names that node. Control stays without a leader until the node is started or named.

**What no rule can close.** Take two histories. In one, the named nodes are dead and no voter was added. In the other, voters were added, each node that answers has missed that or gone back to before it, and the rest run on behind a cut link.
The nodes that answer have the same disks and get the same messages in both. The order must give a leader in the first, so it gives one in the second. The promises state this limit.

**Tests.** `test_voters_that_forgot_their_successors_lead_no_second_control` is unchanged but for its mark, and fails on the build before. The three parts have the rule removals `voter-roll-of-all`, `voter-roll-without-an-order` and `voter-has-a-witness`.
The test of the warning became one of the refusal. The set-ups of `forgotten_keys.rs` and of `lose_the_end_of_controls_log` abandoned a voter with every storage node down, which is this very bug. They now name those nodes, and assert what they did before.

## Witnesses that an old log does not lead to

A model-run review got a second leader in two more ways, on control's test cluster. In both, the first three storage nodes are down while four voters are added. Two voters then go back to their old disks, and those storage nodes start.
`node abandon` names only the first voter. It was accepted, and two of seven voters led.

| Way | Why the roll call missed it |
|---|---|
| The witness is a storage node that joined after the old disks' time | The old logs do not name it, so it was not asked |
| Each new voter started again on an empty disk before it got its vote | It passed for a voter that returns, and needed no witness |

**On processes,** both showed. The first try did not: once the two halves could reach each other, the later voters took the gap's higher term, and gave up their own logs. So the test pauses one half at a time, and sees each lead.

**Fix.** From format 6 control stores the revision at which each node was added. Renewals already told it which view each storage node has stored (`state/nodes/witnesses.rs`).

1. A key node gets its vote once a witness has stored a view that names it. Its disk no longer matters. A founder, or a voter that returns, passes at once, since the record outlasts the witness's lease.
2. A storage node is a witness only once every older member has stored a view that names *it*. So the oldest always is one.
3. A roll names the storage nodes of its view, and the roll call asks those too. One that is silent refuses the order.
4. The roll call also needs founders that had not started in the old log. The voters may have been copied before any storage node ran.

| Option | Verdict |
|---|---|
| Every storage node must store each new voter | One node that is down would stop the replacement of a voter, often on the same dead machine |
| Only the oldest is a witness | The same, if that is the one |
| Store whether a key node has ever voted | It mends the second way alone, and needs a command after each promotion |

**Cost.** A new voter waits for one more renewal. It waits for an operator only if all the founders that remain are down, and each later storage node was missed by an older one. Starting or evicting those ends that.
A storage node that never started must be named in an order without a leader.

**Left.** Format 5 keeps the earlier check. The limit [above](#silent-storage-nodes) stays: each storage node that knew may be named as gone, or have lost its disk.

**Tests.** The three cases of `test_old_disks_and_an_abandonment_give_control_no_second_leader` show two leaders on the build before. `forgotten_voters.rs` has one test for each of the first three parts.
