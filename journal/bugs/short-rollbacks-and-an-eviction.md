# Two short rollbacks and an eviction undo a write

Open for whole disks, and fixed for a folder alone. What [the fix for two short rollbacks](two-short-rollbacks.md) left; found by reading it, then shown on real processes.

**How it shows.** Three of five storage nodes take an overwrite and crash. Two return on images from before it, and the third stays away. Once it is given up, reads give the old value.

**Cause.** Once every silent voter is given up, restarted voters vouch for each other. Control knows a disk's age only to within one renewal, and a folder was stamped only once a minute.

**Fix, for a folder.** `catalog/` and `segments/` are stamped as often as the lease is renewed, beside the renewals and not before them. That costs four small syncs a second.
The two nodes are then new incarnations, and the range waits for the third. `a_folder_that_goes_back_by_two_renewals_makes_a_new_incarnation` shows it.

**Why the rest stays.** Take a second run in which the overwrite was never sent, the two crashed as their images were taken, and the third died. Every disk that is left, control's too, has the same
bytes in both runs. The second is a power cut that one node does not survive, after which ranges must serve unaided. So they serve in the first too. Only these would tell the two apart or avoid the loss:

| Way | Price |
|---|---|
| Never give a silent voter up | After such a power cut, ranges wait for an operator. [That was tried](refused-eviction-stops-ranges.md) for refused evictions, and stopped most ranges for good |
| Acknowledge a write only once four of five voters have it, or control has seen a later counter of those that do | Every write waits for a slower follower, and with two nodes down for a commit of control |

**Test.** `test_an_eviction_does_not_let_two_old_disks_undo_a_write` is expected to fail.
The folder's test was seen to fail with stamps a minute apart. On real processes the overwrite then outlasted two old `catalog/` folders.
