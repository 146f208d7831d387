# Rotations fill the voters' memory

Script: `repro/cases/stress-rotations_fill_key_node_memory.py`. Found by a model-run test of limits under stress.

**How it shows.** With 70,000 versions each voter held 1.3 GB, and as much after a restart. Under a limit of 1 GiB none started.

**Cause.** Control keeps its last 1,024 views, and each change to a tenant copies its whole map of live keys (`Tenant::live_keys`).

**Open.** `test_a_voters_memory_grows_in_step_with_key_versions` in `tests/clients/known_issues` is expected to fail.
