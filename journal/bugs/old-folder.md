# An old `catalog/` or `segments/` passed for current

External scripts: `leads-old_catalog_folder_undoes_write`, `store-certificate_omits_segments_disk`.

**Found by** model-run tests of suspected faults, and of the store.

**How it showed.** One node's `catalog/`, put back from an earlier stop, undid an acknowledged write. An old `segments/` went unnoticed. An emptied
one was refilled, but the certificate did not list the device that still had the ciphertext.

**Cause.** The counter that control checks is in `member`, and says nothing of a folder on another volume. An emptied `segments/` only marked
that file as untrusted, which control took for the same disk coming back damaged.

**Fix.** From format 4 both folders carry a stamp, which is noted beside `member` once it is synced. A lower one makes a new incarnation. In that case, and for an
emptied `segments/`, the node also takes its counter back, so control keeps the disk on record.

**Not taken.** A stamp with every renewal, which would put two more syncs before each lease.

**Cost.** Four small syncs a minute, and as many at a start and a stop.

**Left.** A folder alone that goes back by under a minute, before a crash and across no disk proof, is not noticed. Its Raft replicas then recover as after any crash, and repair fetches the copies.

**Tests.** `an_old_raft_log_beside_a_current_mark_makes_a_new_incarnation`, `old_segments_beside_a_current_mark_make_a_new_incarnation` and
`the_device_that_an_emptied_folder_of_segments_replaced_stays_on_record`, each seen to fail without the fix and pass with it. Both scripts held.
