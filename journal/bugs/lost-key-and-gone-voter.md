# After a restore, a lost key and a voter that was gone left no voter able to vote

Found by a model-run test of keys and restores: `t6keys-lost_key_and_gone_voter_stop_control.py` and `t6keys-lost_key_keeps_gone_voter.py`.

**How it showed.** A key was made after the last backup, and control was restored on all voters but one, whose host was gone. The first restart of the leader stopped every tenant.
The missing voter could not be evicted either, since the others could not vote.

**Cause.** A voter that lacks a key withheld its vote until every other voter had said that it lacks the key too.

**Fix.** Once most voters have said so, it does not wait for those that have never started under this control. Control already judged a lost key that way.
Nothing is erased or stored for this. The key is still asked for, so a voter that turns up with it hands it over.
If a view then shows that an unheard voter has started, it is waited for again.

**On the way.** The list of such voters is not in the roster. The saved roster would lack it, and may be newer than any view until there is a leader.

**Cost.** None measured. A voter that has started since the restore and is down is still waited for, since it may have the key.

**A second cause.** The first script still failed if both restored voters were restarted at once. A voter that starts before control's first checkpoint has no view until there is a leader, so it did not know who had started.
A restored control now writes a checkpoint whenever its set of unstarted voters changes, which is once for each voter. Only a crash before that write has ended is left.

**Tests.** `a_lost_key_waits_for_no_voter_that_has_not_started_since_a_restore` and `a_voter_that_hears_no_majority_gives_no_key_up`, in `keyfall-keys`.
The first failed with the fix switched off, and the second without the need for a majority. Both scripts hold, also in their forms `five` and `old`.
`restored_voters_that_restart_together_vote_beside_a_lost_key_and_a_gone_voter`, on real processes, finds no leader without the checkpoint and passes with it. The scripts were not run again for that.
The test that was expected to fail played control, and so could not see a fix there. It is now handed the checkpoint's view, as `a_lost_key_takes_no_vote_after_a_crash_given_the_view_of_controls_checkpoint`.
