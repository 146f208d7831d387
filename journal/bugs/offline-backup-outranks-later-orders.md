# An offline backup of a cut-off leader outranked later orders

Suspected by a model that read the code, and then shown on real processes. It has no script.

**How it showed.** Control's leader was cut off, and logged a change of settings that was never committed. The others revoked an access key, and were lost.
After `backup create --offline` on the old leader and a restore, the access key worked again.

**Cause.** The backup applies the whole log, since none says how far it was committed. The change and the revocation had the same revision, so the storage nodes' view did not count as later.

**Fix.** The backup notes the last revision that was surely committed, which the log's renewals show, and any view beyond that counts.

**Not done.** Leaving the doubtful entries out could drop a key that was committed a moment before the loss.

**Cost.** If a disk with a view from that last second is read first, an access key that was added in that second is refused.

**Test.** `what_a_cut_off_leader_logged_in_vain_does_not_outrank_a_later_revocation`. It failed with the fix switched off, and passes with it, as does the run on real processes.
