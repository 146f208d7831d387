# A stranger's volume was used, set aside or erased

Scripts: `volumes-other_clusters_control_overwrites_control`, `volumes-swapped_control_volumes_lose_control` and `volumes-other_clusters_keys_falsify_certificate`.

**How it showed.**

- One voter started with another cluster's `control/`. In 5 runs of 12 it was elected, and overwrote every voter's state.
- Two voters started with each other's `control/`. Both set it aside as damaged, and control had no leader.
- A voter ran on another cluster's `keys/`. It reported that roster's revision as erased, and a certificate said that it had erased a key that it still had.

**Cause.** These folders named no owner. Raft called another node's log corrupt, and control believed any revision.

**Fix.** [Superblocks](../superblocks.md). For a volume that has none yet, there are three more guards: another node's Raft log stops the start,
so does a checkpoint of another cluster, and control ignores a key report from a revision above its own.

**Left.** Volumes that only the earlier release has used: see [that bug](unlabelled-volume-passes-for-own.md).

**Tests.** Each was run with its check switched off.

| Test | Fails without |
|---|---|
| `a_control_volume_of_another_cluster_is_refused_before_it_can_be_elected`, which restarts all voters at once so that the stranger's longer log would win | The owner's check, and the checkpoint's |
| `a_node_refuses_every_strangers_volume_and_changes_none`, on real processes | The owner's check |
| `a_strangers_volume_is_refused_by_name_in_every_folder_and_nothing_changes` | The owner's check |
| `a_key_report_from_a_revision_that_control_has_not_reached_is_ignored` | Control's check |

`another_voters_log_is_not_set_aside_though_its_volume_has_no_superblock` has the Raft log. It was not run without its fix.

**Tests that changed.** Those that named `member`, `stamp` or `mounts` name the superblock. The scenario of a deleted stamp follows the new advice, an empty file, in place of deleting the note.
The backup's test of a missing mount uses a real second device in place of a forged file. Three tests of key files that cannot be read begin that fault once the volumes are checked,
and one that expected no synced file at all now expects none in `keys/`.
