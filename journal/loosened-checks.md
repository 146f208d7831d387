# Checks that had been loosened

A model-run reading of the history listed the commits that made a check of the simulation or the fault run weaker. This is what became of each.

| Commit | It had stopped checking | Now |
|---|---|---|
| 9de6851 | A flipped bit in the audit while a voter is replaced | Back, in either order |
| 9de6851, 8f206cd | A key node that loses a revoked key's file, or any file while no key node has a lease. A doubtful fill whenever control's state lagged | Back, and stricter than ever: no exception is left. All three excused a leader whose start had not ended, and whose state the oracle could not see. It now reads each replica from the moment that it opens |
| 444f232, 710d528 | Deadlocks of recovery, since `skip-recovery` came every 20 s | No seed or scenario gives it. The scenario of 710d528 stops its node cleanly, because a voter that crashes beside one that is down must wait |
| 444f232 | That no live chunk is called lost | Back in part (see below), with the fix for damaged copies on full disks. It then found [one more](bugs/called-lost-beside-down-node.md) |
| e015ab2 | That a repair of the audit drops nothing, whenever a voter came or went | Replaced. The first form was wrong: a source that falls silent in mid-repair still has the entries. Now it counts among the holders, and one that is down throughout does not. Also, after every attempt, whatever its answer, some voter must have each note that one had at the flip |
| e015ab2 | A start that forgets a chunk whose record is in another segment than the indexed one | Left: that record is an older copy, which was dropped |
| 0201b3d | The unwraps of a node whose reads were spoiled | Replaced, but not as strict as the first form, which was wrong: a copy that is replaced with a peer's counts as rewritten and needs no unwrap, and nothing says how many were. Such a node's copies must now be covered by all nodes' unwraps, and its own no longer make up for the others' |
| 2eb887a | Faults on key nodes after 40 s of `silence` | Back |
| e4d0b51 | Every `*.bak` among the keys | Only a file that ends in the run's own mark is passed over |
| 173185d | That every node settles after a restore before a further job | Back. Each must also be up and a member |
| c1648b2, 09291ea | An early destruction under a false clock | Back, with no excuse. One is left for the date that a default retention *shows* while two clocks are wrong |
| ff25cf2 | That a key is revoked as soon as a restored cluster is up | Back, before any wait |
| 3525626 | A purged log of a range, and a run of several blocks, in format 3 | `format-3-purged.tar.xz`, written by 7524ba6. Its logs were cut by a snapshot, which keeps it at 66 KB |

Three fixes had no test. Each of these fails with its fix taken out:

| Fix | Test |
|---|---|
| 607eec2 | `a_voter_that_the_view_lacks_is_told_that_control_is_founded`. It makes the call itself, and restores nothing |
| 5b20432 | `a_command_goes_on_to_another_key_node_if_its_own_is_not_ready` |
| 2b7cec7 | `a_voter_that_restarts_between_two_answers_vouches_for_no_chain_that_it_cannot_read` |

`old_formats` cut both the stored dates and the listed ones to whole seconds. Now it cuts only the stored ones.

**Still looser than they should be,** by an independent model-run reading:

- "Called lost" never forgets a chunk that a move left behind, so that chunk may be called lost for the rest of the seed. It needs two other witnesses with the chunk, and is off once a read has been made to fail.
- Under 0201b3d's successor, a node whose reads were spoiled may audit none of its unwraps, since a peer's usually cover it. The copies that were replaced should be counted, and the rest required.
- Under e015ab2's successor, a voter that is frozen or cut off throughout counts as a holder.
- The scenario of 710d528 no longer shows that a former member keeps an unread copy across a crash.
- No test of control sends a late `Fenced`. Deleting every object on disks that metadata filled has a test only in memory.

The same reading found as strict: the wait in `a_node_that_missed_splits_catches_up_and_leaders_even_out`, the tests of stand-ins and of `member`'s slots, and the test of a sweep that is cut half way.
The test of a copied disk judged only its last answer, and now judges all.

**Runs with these checks.** Of the simulation's seeds 0 to 1499, two failed as [described](bugs/called-lost-beside-down-node.md), and eight were killed when the machine ran out of memory.
After that fix, seeds 0 to 259 passed; the change gave the two seeds other faults. Three rounds of the fault run passed, each run once: the upgrade, one of `silence`, `kill` and `freeze`, and one with damaged files and `--backups`.
