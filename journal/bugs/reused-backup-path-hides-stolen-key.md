# A path that was used again hid a stolen backup key

A model-run test of the operator's tools found it.

**How it showed.** Under 0.4.0 a medium went off site and was forgotten. A later one got the same path and a new key. When the first was stolen, control refused the new key, and the voters put the tenants' next keys under the stolen one.

**Cause.** Control believed that it knew every key that a place had had. Format 7 records no keys, and nothing of a forgotten place.

**Fix.** In a cluster that was founded before format 8, every backup key of an earlier release counts as stolen with any backup. The mark in a key's fingerprint tells them.

**Not chosen.** To note the forgotten places, which is too late for those of 0.4.0. The audit names them, but may be archived, and misses two media that took turns at one path.

**Cost.** Voters that still have a key of 0.4.0 need a new one at the first theft of any backup, and the tenants' keys are revoked only then.

**Test.** `whatever_operators_do_no_run_begins_under_a_stolen_key` now forgets a backup before the upgrade.
