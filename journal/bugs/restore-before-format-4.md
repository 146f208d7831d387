# A restore before format 4 revived credentials and forgot groups

Partly open. What [the fix for restores](restore-forgets-orders.md) left; found by reading it.

**How it showed.** In a cluster of format 3, an access key was revoked after the backup. After `backup restore --control` it listed the bucket again, and a replaced admin token worked.
Objects in groups that were made after the backup could not be read, unless the restored control happened to make as many again.

**Cause.** Storage nodes store their view only from format 4, so the restored control had only its backup's credentials and groups.

**Fix.**
- Such a backup's access keys are unconfirmed, and refused. A later view confirms those that it has. With none, the operator revokes what must stay revoked and runs `access-key confirm`.
- A token counts only if the voter's `admins.toml` has the same one.
- Each storage node reports the highest group of which it has copies that it should not keep. A restored control makes groups up to that number, on any nodes, and the holders hand
  their copies over as after a move. Until they have, a job does not advise deleting an object.

**Not done.** Storing views in format 3 would help only in the midst of an upgrade, and not for an order that only nodes of the earlier release acknowledged.
Revoking every access key would be as safe, but every client would need new credentials.

**Cost.** One more command in such a restore, and clients get 403 until then. A token that only the API knew of must be added again if the voters' files are lost too.

**Open.** No surviving disk records a later eviction, or the removal of a token that an old copy of `admins.toml` still has. To refuse every node and token would leave nobody to confirm them.

A model-run test (`t4restore-old_format_restore_cannot_evict_retired_nodes.py`) found that two or three nodes of one group, all retired since the backup, cannot be evicted again. The backup's group names them,
a rebuild takes two of its members, and the nodes with the copies hand over only to members. With three, the group's objects time out. No fix was tried, since it would change when a group may be rebuilt.
The manual now has the way out, which is to start those names on empty disks.

**Tests.** `a_restore_before_format_4_revives_no_access_key_and_no_token` and `disks_with_no_stored_view_bring_back_the_groups_that_the_backup_lacks`.
Both failed with the fix switched off, and pass with it. The test of stored backups, and the script `repro/cases/operator-restore_after_old_release_reuses_version.py`, now take the step of confirming; that form of the script holds.
The three in `tests/clients/known_issues/test_restores.py` are expected to fail.
