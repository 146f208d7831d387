# A cut-off leader's offline backup outranked a newer one

Suspected by a model that read the code, and shown on the simulated network. It has no script.

**How it showed.** Control's leader was cut off, and logged twenty orders in vain. The others made a tenant and were backed up. With both backups restored, the leader's counted, and the tenant's access key was gone.
`backup create --offline` compares in the same way before it replaces a folder's state.

**Cause.** Backups were ordered by their revisions, and the deposed leader had used more of those.

**Fix.** From format 4 the state has Raft's term of its last command. Backups are ordered by restore, then by term, and only then by revision, as logs are in an election.

**Not taken.** Counting only what is surely committed: a backup from a second earlier would then beat the voter that has the last key.

**Cost.** A number in the state.

**Backups with no term.** Those from before format 4 have none. Voters with different ones of one era now found nothing, and `status` asks for the same on each. `backup create --offline` from such a state replaces no other.
That also refuses two ordinary old backups, which used to be ordered rightly.
Nothing else in them tells a deposed leader from its successor. The time of the last command comes nearest, but it is each leader's own clock and may go back, so it would misorder two ordinary backups.

**Test.** `a_cut_off_leaders_backup_does_not_outrank_its_successors` failed with the fix switched off, and passes with it.
`a_cut_off_leaders_backup_from_before_format_4_does_not_outrank_its_successors` and `an_offline_backup_of_an_old_format_replaces_no_other` both fail if `is_comparable_to` is always true, and pass as it is.
