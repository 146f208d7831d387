# A machine that was suspended woke with its lease

External script: `known-suspended_node_keeps_lease`. Found by a model-run test of the stated limits.

**How it showed.** A node slept through `access-key revoke`, and then served the revoked key.

**Cause.** The lease ran on `CLOCK_MONOTONIC`, which stands still while Linux is suspended.

**Fix.** It runs on that clock plus the time suspended, which is how far `CLOCK_BOOTTIME` is ahead. The boot clock alone would not follow the paused time of tests.

**Cost.** Two more readings of a clock for each check of the lease, which is on every request's path.

**Left.** A hypervisor that stops both clocks.

**Test.** The scenario `a_machine_that_was_suspended_for_longer_than_its_lease_wakes_without_it` failed before the fix and passes with it. The script held.
