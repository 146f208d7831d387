# Key voters that went back to before the end of `trust_syncs` acted on it

Found by reading.

**How it showed.** The setting was turned off, two of three voters got images from before that, and the third died. The two went on unasked, and so undid what only the third had.

**Cause.** Each voter read the setting from its own log alone.

**Fix.** Before it excuses a silent voter, a voter asks every node for the setting in its stored view, and the newest view decides. Most storage nodes must answer, and none may know of a voter that the log lacks.

**Cost.** With half of the storage nodes down, control waits for `node abandon` even under `trust_syncs`.

**Test.** `a_majority_that_went_back_to_trusted_syncs_elects_no_leader_by_them` fails without the fix.

## An order that few storage nodes stored

If the setting was turned off while most storage nodes were down, those that stored it could all be silent.

The voters cannot mend that. Their disks, and those of the storage nodes that answer, are the same as if the order had never been given, and then they must go on. Hearing every storage node would end the setting's use, which is for a machine that has died.

**Fix.** The order takes effect as before, but succeeds only once half of the storage nodes have stored it. That must hold for the members of each earlier time too, since an old log counts only those. Otherwise it exits 3, and names the nodes to start.

**Cost.** Turning the setting off waits for a renewal. Once the founders have been replaced, the oldest storage node alone being down makes the order exit 3, since an old log may name no other that is left.

**Test.** The expected failure had the order succeed beside two dead nodes of three, which is the bug. `the_end_of_trusted_syncs_is_acknowledged_only_once_old_disks_cannot_undo_it` demands the refusal there, starts one node, repeats the order, and then asserts what it did before.

## A setting that was off already

A model found it while reading that fix. The order asked for the latest view, so it exited 3 beside nodes that had long stored the setting as off, or never seen it on.
To succeed whenever nothing changes would be wrong: a repeat of the order that exited 3 changes nothing either.

**Fix.** Each replica of control notes the last revision at which the setting may have been on, and the order asks only for that. A control that is restored, or recalls lost orders, takes its present one.

That note was only in memory, so a replica began with the last order in its checkpoint, and nodes that went down before that order still made the command exit 3. From format 8 the checkpoint has the note.

**Tests.** `a_setting_that_was_off_already_needs_no_node_that_has_stored_that` and `no_repeat_succeeds_while_most_storage_nodes_have_the_setting_on`. `a_setting_that_was_off_already_needs_no_such_node_after_a_restart_of_control` was an expected failure.
