# A lost key kept a sweep from rewriting any other version

Script: `t8ops-lost_key_stops_whole_sweep.py`. Found by a model-run test of the operator's tools.

**How it showed.** Control was restored from a backup that was one rotation old, so a few objects were under a lost key. `reprotect` then rewrote nothing of the leaked version, whose key was there.

**Cause.** A run takes segments of all revoked versions, and one key that cannot be had fails all of it. Each pass planned the same runs.

**Fix.** The versions of a run that got no keys have runs of their own, after all others, the latest to fail last. A run that gets its keys ends that for its version.

**Cost.** None until a key call fails. After that, one run for each version that the failed run had.

**Left.** A copy under a revoked key that is lost cannot be given to another node, which takes nothing under a revoked key. So its group does not refill, and a drain waits, until the key is restored or the object deleted. That is [open](lost-revoked-key-stops-refills.md).

**Tests.** `a_lost_key_holds_up_the_sweep_of_no_other_version` and the script fail without the fix and pass with it. `a_version_that_lacked_keys_is_swept_apart_and_after_the_others` has the order.
