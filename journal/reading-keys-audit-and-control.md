# A second reading of the keys, the audit, control and membership

**Problem.** These crates were largely rewritten, and their tests changed with them. They were read again, apart from
their writing, for orders of events that lose a key or an entry, destroy or erase early, certify something false, leave
a leaked key in use behind exit code 0, or stop a job for good. Of control's planner and reports, only what feeds the
state machine, a certificate or "settled" was read.

## Found and mended

Each has a test that fails without its fix. The tests of the restores' format, surveys and deletion show control's state;
what would follow from that state was read, not run.

| Steps | Got | Now |
|---|---|---|
| `audit archive` into a data directory under another name, or into the folder that the node's `audit` is a link to | Exit 0, and every key node is told to erase the only copies | Refused. A chain is never copied onto itself |
| A tenant's deletion is abandoned. A storage node that has not heard of that gets a late call to empty it | It deleted the tenant's objects | It needs a lease and the deletion in its view, after each listing |
| A restore from a backup that was made while a deletion ran, which was then abandoned | The deletion ran again, unasked | A restore ends it |
| After a restore, a node that joined or got groups since the backup is evicted | Its survey left out those groups, so it could go with a chunk's last copies | It covers all groups |
| After a restore from an older backup, `backup create` on the newer one (found by a fault run) | The newer state was overwritten with the older placement | Refused while that folder has a key that the node lacks. Otherwise the earlier state is kept beside the new |
| After a restore, a storage node starts once before its disk is mounted | Control ignored the real disk's revocations | It takes news from every start |
| A restore from a backup of format 1, with one node gone | The format stayed 1, in which nodes cannot tell of later keys. A revoked key stayed active, and numbers could be used twice | A restore sets the newest format |
| More than 20,000 key versions that no node has | No voter voted again, and later keys were never fetched | All are asked for, 20,000 to a call |
| The format rises between the check of a registration and its commit | A node of the first release was a member at format 2 | The state machine checks it |
| The node's root key is given as `--backup-key` | Accepted, though the next rotation makes the backup unreadable | Refused |

Most concern a restore. A restored state looks complete, so every field that means "this is all there is" has to be
made unknown again, and every order in progress may have been taken back.

## Looked for, and not found

- A lost key in a root rotation, an erasure, or an eviction while a key spreads. A lost entry in commits, closing a chain, or a repair.
- An early destruction, through `key prune` or `tenant delete` too. `reprotect` during a prune's job exits 3.
- A version 1 log that old and new voters apply differently. Every change to `state/` since the release was read for this.
  Two changes hang on no format. Founding calls the planner, which now weighs shares, but equal shares give the old order.
  A survey accepts overlapping findings, which only merges make, and those need format 2. **A change to the planner's
  choice for equal nodes would change the replay of `Found`.**
- A page of the manual that claims a use for the sealing key.

## The tests that had changed

| Test | Verdict |
|---|---|
| D26, and D16 through the driver | Weaker: tests of the state alone left out the driver's part. Both now run on Raft too, in `group/races.rs`, and fail with their checks taken out |
| D30 with five voters | Losing the disks at once is harder. The 150 ms case runs again beside it |
| D30's heads | As strict. The cut is needed, as every voter is now sent each entry |
| `a_release_waits_for_any_two_disks_and_no_third` | Stricter: 10 ms where it allowed 30 |
| D25's unread file | As strict for key files. It removes the roster because an unreadable one now fails the start, which has its own test now |
| `a_destroyed_key_is_erased_for_good_also_from_an_old_disk` | No longer demands that a rival for a live version goes, since A2 forbids that. It demands it for a destroyed one |
| The audit's actions in `group/fences.rs`; `has_first_version` | Still an exact list; leaves out only the sealing key's file |
| D24 and D27 | The same assertions. Their twins without the fault went |
| The rest of `tests/state`, `tests/group` and the model | Moved to disks in memory and format 2. The model runs 3,000 seeds with none of its excuses, where 20,000 were ignored |

## Left

Only read, but for the first.

- After a restore from before groups moved, a fault run had nodes that did not settle, and a job that advised deleting readable objects. The manual warns of it.
- A node that was evicted in the backup and has rejoined since is erased after a restore. It offers its chunks first, but not its catalog replicas.
- While any live key is lost for good, no key node is settled, and a replaced voter gets no vote, until that version is destroyed.
- After a restore, an empty directory counts as a node that has told of its keys. Two of them let a version's number be used twice.
- A storage node that freezes between its check and its deletes, through an abandoned deletion, can still delete a `null` version written since.
- A voter is level with another's audit once for each start. One that then fails to fetch for long is still relied on when voters are evicted.
- If a running node's `audit` folder is removed, authors seem bound to begin a new chain twice a second until it restarts.
