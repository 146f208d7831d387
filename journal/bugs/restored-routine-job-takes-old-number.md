# A restored routine job took the number of an old leak's job

Found by a model-run test of the operator's tools, on real processes.

**How it showed.** A new leak joined the old leak's list, and the certificate of the leaked key had none.

**Cause.** The open job took the number of the tenant's newest list. A routine job or a prune leaves an earlier job's list as the newest.

**Fix.** It takes the number of the latest job that revoked one of its versions, also if the tenant has no list. That costs nothing.

**Test.** `rule_14_a_restore_is_as_strict_as_the_lost_control`.
