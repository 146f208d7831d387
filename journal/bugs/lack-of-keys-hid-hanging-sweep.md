# One tenant's lack of keys hid another's sweep that hung

Suspected in a reading of a node's standing, then shown in a test. It has no script.

**How it showed.** While one tenant's key was lost, a node whose other sweep stood still was never called sick, so that job named no cause.

**Cause.** A sweep without keys may keep others from their turns, so it excused them all.

**Fix.** It excuses only those that are waiting for a turn or for keys.

**Tests.** `one_tenants_lack_of_keys_hides_no_other_sweep_that_hangs` and `a_sweep_that_waits_behind_one_without_keys_says_that_it_lacks_them_too` fail without the fix and pass with it.
