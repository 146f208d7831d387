# A paused sweep moved data off sound nodes

External script: `keys-pause_moves_data_off_node`. Found by a model-run test of the keys.

**How it showed.** After a pause of 45 s, four equal nodes ended with 15 to 26 groups.

**Cause.** `time_sweeps` divided each node's bytes by the time since the job began, whatever had held the job up.

**Fix.** From format 4, a job is not timed if it was steered, joined by a second revocation or begun beside another, or if a key voter was down or sick during it.

**Cost.** After such a job, the shares stay as the last undisturbed one left them.

**Test.** `a_job_that_was_paused_or_waited_for_the_key_nodes_moves_no_groups` fails without the fix. The script held.
