# An interrupted sweep never ended on a full disk

External scripts: `power-crash_in_sweep_on_full_disk_stops_job` and `store-pauses_wedge_jobs_on_full_disks`. Found by model-run tests of power cuts and of the store.

**How it showed.** The job stood at "the disk is full". After repeated crashes, the Raft log took the last space and some nodes could not start again.

**Cause.** An output is allocated whole, and an unfinished one kept that size beside its source. That used the reserves up, and no step was smaller than a segment.

**Fix.** `store/src/space.rs` is now the one account of the headroom. An output that fits above it is made as before. Any other waits for the one turn in the headroom, and takes as many copies as fit. After each such part the moved copies are punched out of their source (`store/src/holes.rs`), so a sweep needs room for about one record. On a nearly full disk, compaction also punches the dead space out of segments that nothing will rewrite soon: those of a paused job, and those with a damaged copy.
Before the holes, the drops are synced and the segment gets a footer with only its live records. So no start takes a hole for a copy, and earlier releases read such a file as it is.

**Options that lost.** Cutting an unfinished output short bounds what one job holds, but not what several paused jobs do, nor the sources that lost chunks keep. Smaller steps alone free nothing until a whole source is empty.

**Cost.** In the headroom one rewrite runs at a time, not up to 37, and each part costs a footer and a sync. Every output costs one more disk job, which measures the space. Holes count as stored until their segment goes. A file system that cannot punch holes still needs room for one segment.

**Tests.** In the custodian's `full_disks.rs`: `rule_2_a_sweep_on_a_full_disk_ends_after_crashes_and_power_cuts_at_any_step`, `rule_2_a_sweep_goes_on_in_less_space_than_a_segment_takes`, `jobs_that_are_paused_half_way_on_a_full_disk_hold_up_no_other` and `rule_3_segments_that_lost_chunks_keep_hold_up_no_other_copy`. `test_an_interrupted_sweep_ends_on_a_full_disk` does it on a real file system.
The second script holds, and so does the first with `puts`. Otherwise the first waits for one half-written output of 7 MiB, which a full disk no longer has. A copy that adds up all the outputs instead shows the fault on 7524ba6, and holds now, with `pause` too. The Python test was changed in the same way.
Each of the Rust tests failed with the fix switched off, and passes with it.

**The Python test's set-up.** It polled for a state that lasts about a second, and once missed it on a busy machine. Now the node's sync of an output is held once its outputs reach 43% of a segment, until the kill or the order to pause.
The disk, the limit, the awaited state and the time limits are the same, and it is still the cluster's first job. A crash now always meets an unsealed part, where it could fall between two parts before.
With the test delayed by 35 s before its first look, both old cases failed in their set-up, and both new ones passed. Holding a write did not work, as writes do not go through the C library.

Today that test passes with parts and holes switched off, with either set-up. The likely cause is the space that [the ledger](../space-ledger.md) has kept since. So the test now [takes most of that space too](../checks-that-proved-less.md#two-tests), and fails without the fix.
