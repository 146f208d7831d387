# Two short rollbacks and an eviction undo a write

What [the fix for two short rollbacks](two-short-rollbacks.md) left; found by reading it, then shown on real processes.

**How it showed.** Three of five storage nodes take an overwrite and crash. Two return on images from before it, and the third stays away. Once it had been down for `evict_after`, or was being evicted, reads gave the old value.

**Cause.** Once every silent voter was given up, restarted voters vouched for each other, and a timer gave voters up. Control knows a disk's age only to within one renewal.

**Why no rule can tell.** Take a second run in which the overwrite was never sent, the two crashed as their images were taken, and the third died. Every disk that is left, control's too, has the same
bytes in both runs. The second is a power cut that one node does not survive.

| Way | Price |
|---|---|
| Stamp `catalog/` and `segments/` as often as the lease is renewed | Done earlier. It shows a folder that goes back, but not a whole disk |
| Never give a silent voter up | [That was tried](refused-eviction-stops-ranges.md) for refused evictions, and stopped most ranges for good, as no one order ended the wait |
| Acknowledge a write only once four of five voters have it, or control has seen a later counter of those that do | Every write waits for a slower follower, and with two nodes down for a commit of control |

**Fix.** Only [`node abandon`](../abandoning-nodes.md) gives a voter up, or the setting `trust_syncs`, which is off by default.

**Tests.** `test_an_eviction_does_not_let_two_old_disks_undo_a_write` was expected to fail, and now passes.
`ranges_wait_for_a_dead_voter_through_any_timer_or_eviction_until_it_is_abandoned` was seen to fail with every silent voter excused.

Two scenarios demanded that such a cut ends unaided, and now run under `trust_syncs`: `the_ranges_serve_unaided_after_a_power_cut_that_one_node_does_not_survive` and
`..._before_any_eviction`. Two dead nodes no longer hold back each other's eviction, so the second puts evictions off instead, and waits for less time than before.
The scripts `large-power_cut_loses_a_node` and `large-power_cut_loses_a_voter` only kill processes, so it is the restart proof that ends their wait.
