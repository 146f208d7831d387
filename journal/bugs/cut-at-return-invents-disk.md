# Cut at return invents disk

A model-run test of power cuts and volumes found it, with `repro/open/power-cut_at_return_invents_a_disk`.

**How it showed.** After a power cut just as an evicted node returned, certificates listed a disk that never existed. The real disk's erasure got no addendum.

**The cause.** Control gave a new incarnation, which the disk never stored. The next start filed that as a former disk. A disk that was distrusted for damage met the same.

**The fix.** From format 6, control notes the incarnation and counter that the present disk came with. If a start shows them again, and no renewal has come in between, it is the same disk. It still gets a fresh incarnation. An image from before a start that had a lease is still another disk.

**What was not chosen.** The node could store a nonce before every registration. That costs each start a sync, and writes to a disk before control has said whose it is.

**The tests.** `test_a_power_cut_as_an_evicted_node_returns_invents_no_disk`, `an_evicted_disk_that_misses_controls_answers_stays_one_disk`, `a_damaged_disk_that_misses_controls_answers_stays_one_disk` and `an_image_from_before_a_start_that_got_a_lease_is_another_disk`.
