# A node whose catalog volume hung reported no trouble, kept leading, and held every job

Script: `large-hung_catalog_volume`.

**How it showed.** Syncs under one of 15 nodes' `catalog/` hung. The job did not end in six times `evict_after`, 324 of 14,329 requests failed at healthy nodes,
and the node had `/readyz` 200 and no trouble.

**Cause.** Three gaps. Troubles came from errors, and a hang gives none. The sweep waited for the volume's stamp without a limit, after its own watch for stalls had ended.
And any answered heartbeat reset a leader's only timer, though heartbeats need no disk.

**Fix.**

- Each stamped volume already gets a small synced write every second. One that takes over 10 s is now `store` trouble, which names the folder, until a stamp ends in time.
- The sweep's stamp has the same limit. The stamp's lock moved into the disk job. Otherwise each caller that gave up would have left one more thread on the hung volume.
- A leader steps down once its own log has stood still for 1.5 s while a quorum of the other voters has synced more.

Afterwards the job was named as waiting for the node 11 s after the hang, and ended 29 s after it. None of 14,082 requests failed, and the longest took 606 ms.

**Options.**

| Option | Why not |
|---|---|
| Depose a leader whose commit index stands still | It also stands still when every disk is slow or no majority is left, and each election then adds syncs. The leader's own log, compared with the others', tells whether another would do better |
| Depose one whose applied index stands still | On full disks every replica waits to apply, so leaders would take turns for good |
| A new kind of `Work` | A format 4 cluster could not be told of it |
| Time every sync in `keyfall-disk` | A snapshot's sync may rightly take long, and an idle volume has none. A stamp is small and regular |

**Limits.** Only `segments/` and the catalog's log are stamped each second. A hang of the catalog's rows alone, with its log mounted elsewhere, is not noticed, and neither is one of a key node's `control/`
beyond its leadership. A leader whose disk crawls, but moves within 1.5 s, stays.

Both hangs were [noticed later](limping-node-keeps-leading.md), by the age of any call to a disk.

**Tests.** With the two limits raised out of reach, these failed: `a_volume_whose_syncs_hang_is_named_as_trouble_until_one_ends_in_time`,
`stamping_for_a_proof_gives_up_on_a_volume_that_hangs_and_leaves_one_job_there` and `a_leader_whose_disk_hangs_is_replaced_within_three_seconds`.
`a_leader_whose_disk_hangs_stays_while_no_quorum_of_others_does_better` guards against needless elections, and passes either way.
