# `tenant list` showed untouched jobs as having nothing left

External script: `keys-tenant_list_shows_nothing_left`. Found by a model-run test of the keys.

**How it showed.** Of 40 paused jobs, eight showed 0 B, with no node unknown. `status T` was right.

**Cause.** A node reports 32 sweeps at most, and the list counted as unknown only nodes that were down.

**Fix.** Every member that has neither reported a clean disk nor told of the job is unknown.

**Test.** `the_list_of_tenants_calls_unknown_each_node_that_has_not_told_of_a_job` fails without the fix and passes with it. The script holds.
