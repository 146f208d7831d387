# A voter with a damaged log on a volume at `control/` never started

Script: `t8ops-control_volume_cannot_be_set_aside.py`. Found by a model-run test of the operator's tools.

**How it showed.** After one flipped bit in control's Raft log, every start ended with "Device or resource busy".

**Cause.** The node renames `control/` to keep the damaged replica, and a mount cannot be renamed. Giving way to a restored control makes the same call.

**Fix.** It then moves the replicas into `control/set-aside/`, on that volume.

**Test.** `test_a_voter_replaces_a_damaged_log_on_a_volume_of_its_own` and the script fail without the fix and pass with it.
