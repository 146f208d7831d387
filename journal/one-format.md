# Running one format

## The problem

The program could run as any of four formats, with 122 version checks in 61 files. A new cluster was founded at format 1 and rose at its first registration. Each new feature had to work, or be refused, in each format.

The aim: roll upgrades only from the previous format, and open anything older through one command, with the cluster stopped.

## What to do with control's old log

No release writes control's checkpoint at a clean stop, only every 20,000 entries. So a stopped cluster has hours of commands to replay, and a young one its whole history. About 50 checks in `control/src/state/` decide what those commands do.

| Option | Result |
|---|---|
| Each voter replays under the new rules | Voters with different checkpoints diverge. Not tried |
| One voter replays under the new rules, and the others take its state. Jobs are reopened, and the result is compared with the key files | The plan at first. The voters agree, on a wrong state: see below |
| Replay under the new rules, and strip the new fields at the rise | Removes the checks that only guard a new field, about 20 lines. The other 30 change old fields. Not built |
| A frozen copy of the old state machine in `migrate` | Exact, but adds some 5,000 lines |
| Have the old binary write a checkpoint | It has no such command, and data must open without it |
| **Keep the old rules in the state machine, for replay only** | Exact. Chosen |

The second option was tried by applying each old entry as if the format were 4. A cluster of the real 021fbf0 had finished one job, and evicted a dead node. After the replay, **the evicted node was a member again, and the destroyed key was "revoked".**
The likely cause of both is that format 1 has no standing in its renewals, which the later rules require before a node leaves or a key goes. `every_released_format_is_read_back_and_comes_to_be_sealed` failed too.
The key files would have shown the second error, but only to refuse sound data. Nothing would have shown the first. For the same reason a check that "only refuses" must stay: it would refuse what the old release had accepted.

Keeping the rules costs later work little. A change to a command must be tied to format 5 anyway, because format 4 still runs, and that leaves older replays alone. Three checks that no old entry can reach were removed.

It also made the rest small:

- Voters need no agreement of their own. Raft gives them one log, and they replay it alike. So hosts are migrated in any order, and exchange no files.
- A format 4 voter with entries from before its rise needs no migration, nor does the `Found` that 8b37ca8 logged at format 1. A cluster's format is that of its `Found` entry.
- The driver commits nothing below format 4 but the rise, which the first registration logs. So the driver, planner, reports, admin API, key service and members have no such checks.

Migration ends at format 4, not 5. The usual rise then follows, so there is one path to the newest format, and a host that is away holds it back as in any upgrade.

## What `migrate` does

Little: it marks the directory, so that this release starts on it and older ones do not. Rows are sealed at the next start, since only the key nodes can give the key. A node could have done the marking by itself.
But then one restart with a new binary would shut that node out of its running old cluster for good, and the command is where an operator says that this is meant.

The first version wrote `owner` in the lowest version that holds it, which is 2. The real 7524ba6 looks only at that, and started on a migrated directory. The unit test that shows this had been written and not yet run.

## What stayed

- Nodes still report `known-keys` at each start, and no longer write it. A control that was restored in format 2 or 3 makes no new key version until they have.
- A pairing is still replayed, since each took a revision of the view.
- Old backups are restored as they are. Converting them would add a step to the worst day, and gain nothing.
- The certificates of a cluster that was founded before format 5 keep their reservations about old formats. It cannot tell which it has run.

## A second search for dead code

Every public function, constant, field and variant was marked `#[deprecated]` in a copy of the tree, so that the compiler listed their users. Each call was also compared with its callers in 8b37ca8.
That found 64 more lines, far fewer than hoped: four functions, the one-piece backup call of format 1, a second way to give the Raft log its key, and the version marks of fields that only travel in calls.

What looks dead and is not: `Keep::AllButSilent`, `LogCondition::Unknown` and four unused fields hold places in format 4's wire layout. An `Option` that is always `Some` has its byte on the wire too.
Reports keep their marks, since those also give the command line its defaults for JSON. Deltas of the view and the catalog's replies keep theirs, since they name the lowest version that holds them.

## Checks

With the real old binaries, each cluster had six storage nodes, 300 versions with holds, two open uploads, a finished job, an evicted node and a job in mid-sweep. Afterwards every version, hold, key state and incarnation was compared, the uploads were completed and the job finished.

| From | How |
|---|---|
| 021fbf0 | Stopped cleanly, and migrated host by host |
| 7524ba6 | Every node killed, and migrated host by host |
| 8b37ca8 | Node by node with writes between, one node down, two killed |
| 021fbf0, rolled to 8b37ca8 | The same, with all of format 1's log still to replay |

All four passed, as did one round of `keyfall-faults run --upgrade` from 8b37ca8, with a minute of further faults: 30 faults, 21 jobs and 543,260 checked operations. Without the checkpoint at the rise, `hosts_migrate_one_at_a_time_and_a_running_node_is_refused` fails.

## Tests that went

They ran this release as an old format, which it no longer can.

| Test | In its place |
|---|---|
| Two of control's pairings; `only_an_open_job_stops_a_reprotection_while_the_first_release_leads`; `an_order_to_reprotect_has_only_the_fields_of_the_first_release`; `restored_keys_leave_a_node_able_to_go_back_to_its_earlier_release`; `a_new_layout_reads_its_predecessor` | Nothing: their code is gone |
| `no_identity_asks_for_further_signatures_until_the_first_release_is_gone` | `renewed_identities_of_the_first_release_ask_for_further_signatures` |
| `test_an_upload_that_ends_after_its_job_and_before_format_4_is_late` | Only its two halves: `an_upload_is_late_for_a_job_that_ended_before_format_4` and `the_newest_are_late_only_if_the_certificates_digest_bears_that_out` |
| `a_restore_before_format_4_revives_no_access_key_token_or_voter`, which held the cluster at format 3 | The same, with no storage node running, so that none stores a view, and the backup marked as format 3 |
