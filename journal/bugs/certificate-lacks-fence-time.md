# A certificate can lack the time of its fence

Script: `repro/cases/keys-certificate_lacks_fence_time.py`. Found by a model-run test of the keys.

**How it shows.** The field was null for every deleted tenant, and for about a tenth of the jobs in runs with faults.

**Cause.** A spawned task commits `Fenced`, and the job does not wait for it (`driver/orders.rs`). A deletion never commits it.

**Open.** `test_a_deleted_tenants_certificate_has_the_time_of_its_fence` in `tests/clients/known_issues` is expected to fail.
