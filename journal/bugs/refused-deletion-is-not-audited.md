# A refused deletion of a tenant is not audited

Script: `repro/cases/keys-refused_orders_not_audited.py`. Found by a model-run test of the keys.

**How it shows.** The command exited 3 for a legal hold, and left no entry. A refused `key destroy` leaves one.

**Cause.** The refusal is returned before anything is committed (`driver/deletion.rs`).

**Open.** `test_a_refused_deletion_of_a_tenant_is_audited` in `tests/clients/known_issues` is expected to fail.
