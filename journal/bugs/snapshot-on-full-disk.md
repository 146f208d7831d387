# A snapshot that did not fit restarted its node for ever

External script: `catalog-snapshot_on_full_disk_ends_node`. Found by a model-run test of the catalog.

**How it showed.** The node ran out of space and restarted about every two seconds, with over twice its headroom free.

**Cause.** Nothing compared a snapshot's size with the free space. The spool and the new rows lay beside the old rows, and any error in an install ends the host. A spool that had changed on the disk did that too.

**Fix.** The spool is the claim on the space. A storage node refuses the piece that would leave under half its headroom, and then refuses offers for a while. The spool is cut into files, each freed as it is installed, so the new rows need little more room. It is read through once before the install.

**What was ruled out.** A size in the offer: a range's estimate leaves deletes out, so an emptied range would be refused. Nor would a check alone keep clients from taking the room.

**Cost.** The spool is read twice. A replica whose snapshot does not fit stays behind, and its node unsettled. Damage between the two reads still restarts the node once.

**Tests.** `test_a_snapshot_that_does_not_fit_ends_no_node` failed before the fix and passes with it. `a_spooled_snapshot_that_has_changed_is_refused_before_its_install` covers the spool. The script held.
