# A sweep waits for a backup that is made by hand

**The problem.** Generated configs have no `[backup]` table. One ordinary job then moved all of a tenant's data under a key that the operator's backup lacked, and exited 0. A restore from that backup could read nothing.

| Option | Verdict |
|---|---|
| Warn | `status` did already |
| Wait for any backup, even one that fails | Not chosen then, since a full backup volume holds up the answer to a leak. [Format 8 does it](bugs/sweep-goes-on-without-backup.md) |
| Wait if every finished backup is made by hand | Chosen. Whoever makes backups by hand can make one now |
| Wait even with no backup | There is nothing to keep useful, and every trial would stop |

Control knows a voter's backup by the actor that begins its runs. It counts as made by hand once that voter has left, or has started without its table. A backup that is failing as the format rises counts so too, until its next run begins, which errs towards waiting.

**The command exits 3** instead of waiting, since a script's next step is often the very backup. It does so only if some node has something to rewrite, so the job of an empty tenant and a prune end as before. The waiver is an order of its own, so that `reprotect --without-backup` lifts no pause.

## What else writes under the new key meanwhile

| Work | Finding |
|---|---|
| Compaction | Leaves revoked segments alone, and never changes a record's key |
| Clients' writes | Use the new key, as P3 demands. They replace nothing that a restore could bring back |
| Repair of a lost or damaged copy | Seals it under the new key, since the door takes no other (rule 1). It drops no good copy, so it must go on |
| A move of a group | Does the same, **and then drops the former member's copies.** Three moves leave nothing that the backup opens |

That hardly mattered for a wait of a second, but this one can last days. So the planner starts no drain, rebalancing or relief while a sweep is held. `no_group_leaves_a_sound_node_while_a_sweep_waits_for_a_backup` shows it. Evictions go on, since the node may be hostile. So a chunk loses its last old copy only if all three members are lost or evicted during one wait. [The third eviction of a sound node waits](bugs/evictions-take-last-old-copies.md).

**Not chosen.** To let a move carry revoked records as they are. That breaks rule 1, and voids the walks of disks that have reported.

## Tests and scripts

Those that run a job after a backup by hand, so as to restore an outdated one, give `--without-backup`. So do the replacements of such scripts, which check the same as before. The fault run's `old-backup` forgets its folder, and `--backups` lets its jobs wait for the updates.
