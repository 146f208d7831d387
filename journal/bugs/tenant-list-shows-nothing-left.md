# `tenant list` shows untouched jobs as having nothing left

Script: `repro/cases/keys-tenant_list_shows_nothing_left.py`. Found by a model-run test of the keys.

**How it shows.** Of 40 paused jobs, eight showed 0 B, with no node unknown. `status T` is right.

**Cause.** A node reports 32 sweeps at most, and the list counts as unknown only nodes that are down (`report/tenants.rs`).

**Open.** `test_tenant_list_shows_no_untouched_job_as_having_nothing_left` in `tests/clients/known_issues` is expected to fail.
