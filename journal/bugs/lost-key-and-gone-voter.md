# After a restore, a lost key and a voter that was gone left no voter able to vote

Partly open. Found by a model-run test of keys and restores: `t6keys-lost_key_and_gone_voter_stop_control.py` and `t6keys-lost_key_keeps_gone_voter.py`.

**How it showed.** A key was made after the last backup, and control was restored on all voters but one, whose host was gone. The first restart of the leader stopped every tenant.
The missing voter could not be evicted either, since the others could not vote.

**Cause.** A voter that lacks a key withheld its vote until every other voter had said that it lacks the key too.

**Fix.** Once most voters have said so, it does not wait for those that have never started under this control. Control already judged a lost key that way.
Nothing is erased or stored for this. The key is still asked for, so a voter that turns up with it hands it over.
If a view then shows that an unheard voter has started, it is waited for again.

**On the way.** The list of such voters is not in the roster. The saved roster would lack it, and may be newer than any view until there is a leader.

**Cost.** None measured. A voter that has started since the restore and is down is still waited for, since it may have the key.

**Open.** The first script still fails if both restored voters are restarted at once, cleanly or not, and then holds only with no lost key. Starting the third on an empty disk ends that.
By reading, a voter that starts before control's first checkpoint has no view until there is a leader, so it does not know who has started. Any restart that leaves no leader and no majority with a view would do the same,
until the gone voter is evicted. A checkpoint whenever a voter first starts should mend it, and was not tried.

**Tests.** `a_lost_key_waits_for_no_voter_that_has_not_started_since_a_restore` and `a_voter_that_hears_no_majority_gives_no_key_up`, in `keyfall-keys`.
The first failed with the fix switched off, and the second without the need for a majority. Both scripts hold, also in their forms `five` and `old`.
What is left is expected to fail in `a_lost_key_takes_no_vote_after_a_crash_that_leaves_control_no_view`, which plays control; a fix in control needs a test there.
