# Resume revives removed disk

A model-run test of storage found it, with `repro/open/store-resume_revives_removed_disk`.

**How it showed.** `node resume` of a stopped node made a member of a disk that had been drained and removed. Jobs waited for that disk, and certificates called it unerased.

**The cause.** For a node that does not run, `change_node` passed the order to every disk that it ever had. Control cannot know which of them are still in the config.

**The fix.** From format 6, an order for the whole node leaves an evicted further disk evicted while it is down, and only stops keeping it out. If it starts, it rejoins as any evicted disk does. Its last start is closed, since one that was only cut off would not report its erasure again.

**What was not chosen.** Control could note which disks left with their node. That would not cover disks that were removed before the upgrade, or while the node was drained.

**The cost.** Such a disk joins a moment after its start. In formats 4 and 5 the order must do what 0.2.0 does, so the bug lasts until the format has risen.

**The tests.** `test_resuming_a_stopped_node_does_not_revive_its_removed_disk` and `the_further_disks_of_a_resumed_node_rejoin_only_as_they_start`.
