# Upgraded audit ignores trust syncs

**This is open.** A model-run test of power cuts and volumes found it, with `repro/open/power-upgraded_audit_ignores_trust_syncs`.

**How it shows.** After the upgrade from format 4, a power cut can make the audit and certificates wait despite `trust_syncs`. Restart each key voter once more after the format has risen.

**The cause, by reading.** `store_proof` writes `chain-ends` only from format 5, and is not called when the format rises.

**A proposed fix.** Call it then. Nothing was tried yet.

**The test.** `test_the_audit_heeds_trust_syncs_right_after_the_upgrade` is expected to fail.
