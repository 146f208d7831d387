# A restore before format 4 revived credentials and nodes, and forgot groups

What [the fix for restores](restore-forgets-orders.md) left. Found by reading it, and by a model-run test: `t4restore-old_format_restore_cannot_evict_retired_nodes.py`.

**How it showed.** In a cluster of format 3, an access key was revoked, a token removed and a voter evicted after the backup. After `backup restore --control` all three were back.
Objects in later groups could not be read. Two or three nodes of one group that had retired since could not be evicted again, so no job ended, and with three the group's objects timed out.

**Cause.** Storage nodes store their view only from format 4, so the restored control had only its backup's credentials, nodes and groups. A rebuild takes two of a group's members, and holders hand over only to members.

**Fix.**
- Unless a disk has a view, control goes on gathering until an operator confirms. No storage node starts and no key is made. Only orders that take a right away are obeyed.
- `backup restore --control` names the one token that works until then: that of whoever has the backup key. So a removed token cannot confirm itself, whatever an old `admins.toml` says.
- Nodes that joined after the backup are listed as they ask to start. One that turns up after the confirmation is barred, or refused if it is a key node.
- A node whose disk was given up, and that has not started since, may be evicted. If its group has too few others to copy from, it is replaced at once by an unfilled member, as by an empty disk. It still leaves only after a survey.
- Each storage node reports the highest group of which it has copies that it should not keep. Control makes groups up to that number, and the holders hand their copies over. Until they have, a job does not advise deleting an object.

**On the way.** A first fix refused only the access keys, since refusing every token seemed to leave nobody to confirm. Storing views in format 3 would help only in the midst of an upgrade.

**Cost.** Such a restore needs `--config` and one more command, and clients wait until then. The operator must still know what was sent away: no disk does.

**Tests.** `a_restore_before_format_4_revives_no_access_key_token_or_voter`, `objects_outlast_a_restore_before_format_4_that_has_them_only_on_retired_nodes`,
`disks_with_no_stored_view_bring_back_the_groups_that_the_backup_lacks`, and control's `tests/state/restore/unconfirmed.rs`. The first two fail on the build before the fix, three of control's four
failed with parts of it switched off, and all pass with it. The script holds.
They replace three tests that expected an evicted node and a removed token to stay out with no word from the operator, which nothing can know.

An independent model-run reading checked these tests, and found three checks that the fix had loosened. Each is strict again: a stored backup's restore serves no S3 before the confirmation,
the revoked access key then finds the port closed and not just any error, and each token must be refused in the refusal's own words.
