# Control hears of its lost orders too late

Found by a model-run test of the recall after `node abandon`, on real processes, at 648cac53.

Each case needs two of three key voters to fail: one is abandoned, and another goes back to an old disk. That is beyond the promised faults, but the command is meant for such days.

| Steps | What was seen | Cause, by reading |
|---|---|---|
| Two rotations are lost. Only a storage node that missed them is up. Abandon, `key revoke`, then start the other nodes | The command exits 0. The recall then makes the lost version 3 active, and new writes use it. `status` names no problem | `state/known_keys.rs` takes a later version as it finds it, though a revocation of all came since |
| One rotation is lost, in the same way, and `key rotate` follows | Version 2 is given again. Six of six objects under the lost one stay unreadable after the abandoned voter returns with that key | The same file ignores another fingerprint under a number that it has |
| With `trust_syncs`, a second loss undoes the first recall | Every storage node was still down after 68 s, though restarted. In two runs one term had two successive leaders | See below |
| A recall waits for one node | `status` first advises abandoning all three, two of which run | They wait for control, and so count as down |

**Fix of the first two.** A rotation or revocation waited until one storage node was heard, which may have missed the orders too. It now exits 3 until every storage node is heard, abandoned or evicted, and names them.
`a_storage_node_that_missed_a_forgotten_key_does_not_speak_for_the_others` guards that.

**Cost.** After key voters go on without one, a dead storage node holds up revocations until one `node abandon`. Key numbers could jump after a gap instead, as revisions do, but versions count from 1 for users.

## The second loss

**Cause.** A gap put the revision 2^20 above the date, and the recall added 2^20 more. For 17 minutes a second gap therefore ended *below* the lost era. No disk showed a skipped revision, and each was refused as one of a later control.
Terms had the same fault: two recoveries from one image both added 2^20 to term 2.

| Option | Verdict |
|---|---|
| Skip more at a gap than a recall adds | The lost gap skipped as much. It changes nothing |
| Count revisions in microseconds of the date | A restored control, which counts in milliseconds, would then lose to the old voters' era |
| Take any disk that is ahead as proof | Old voters would then outbid a control that was restored in their place. They already could, if its revisions fell in their gap |
| **The same, if the disk's view says that this control began that era** | Chosen (`Restoration::recalled_by`). It needs no right clock |

A running node that is ahead gets no lease, so it starts again and its disk is read. A gap's term is now at least 4,096 times the date in milliseconds. Random terms would only be distinct:
a voter that returned with the older gap's higher term would still outvote the others. That can still happen if clocks went back between the two gaps, which `docs/known-issues.md` lists.

Two lost parts need not follow from each other, so "the newest view wins" missed the older part's revocations. Control now also takes withdrawals and added nodes from older lost views.

## The late recall

I expected only settings and moves to be missing. State tests of that branch found four worse faults:

| In the lost part | What happened | Now |
|---|---|---|
| A node was added, or a disk replaced | A proof and its certificate left it out | Control adds the node, and notes the disk |
| A node was evicted | It got keys again | It is barred, and leaves after a survey. A key voter is only named, since control may run on it |
| A second rotation, which only a node that is still down stored | The recall ended the wait for that node, so the number was free again | The wait goes on |
| Anything, with a job that was proven before | The key could be destroyed before any node was heard | Destruction waits as a rotation does |

Lost moves lose no chunk: a node that is no member drops a copy only once two witnesses list it, and destruction and eviction each need a survey. But nodes passed for settled while members lacked chunks, so those groups are now in doubt.
Taking the moves back was rejected, since control's own members have taken writes meanwhile. Merging settings was rejected too: an operator who sets `trust_syncs=false` after the gap changes nothing that a merge could see, and a lost `true` would win.
So `status` and the audit name them (`state/recall/lost_views.rs`).

## Tests

With control's and Raft's files put back as they were, ten of the eleven tests in `control/tests/state/restore/lost_ends.rs` failed. The eleventh covers what the late recall did already.
On real processes `with_trusted_syncs_control_recalls_again_after_it_has_lost_its_first_recall` timed out, and `objects_outlast_moves_of_their_groups_that_control_recalls_too_late` found no word of the moves.
The scripts `u1_twice_follow_advice`, `s3_same_image_twice`, `v2_repeat` and `r1_one_down_follow_advice` hold, and in `v2_repeat` the two leaders had different terms.

Two tests on control's test cluster are expected to fail. `an_order_outlasts_an_abandoned_voter_and_an_old_disk` loses a setting, and `a_dead_storage_node_holds_up_no_revocation_after_an_abandonment` shows the cost above.

## Why those two stay

**The lost setting.** In that test no storage node has the order, and neither voter that runs. Nothing can recall or detect it, [as with a range's write](traceless-rollback-undoes-writes.md). An order that any storage node has stored is recalled, or named as `order-lost`.

**The wait.** The silent node may be the only one that stored a later key, or a revocation. Going on gives the first two rows of the table above, and [numbers that jump](forgotten-keys-number-is-reused.md) are worse.
The order's roll call cannot stand in for the node's word: it reads the stored view, and a node with a full disk uses a view that it could not store. The wait needs a second failure beside the abandoned voter, and ends with `node abandon` or the node's eviction.
