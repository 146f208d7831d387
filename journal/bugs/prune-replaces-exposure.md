# A prune replaces a leak's list of exposed objects

Found by a model-run test on real processes, with no script.

**How it shows.** A list of three objects was empty after a prune of two unused versions.

**Cause.** A tenant has one list, that of its newest job, and a prune is a job like any other (`state/jobs.rs`).

**Open.** `test_a_prune_keeps_the_list_of_what_a_leak_exposed` in `tests/clients/known_issues` is expected to fail.
