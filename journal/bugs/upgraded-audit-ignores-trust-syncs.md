# The upgraded audit ignored `trust_syncs`

A model-run test of power cuts and volumes found it, with `repro/open/power-upgraded_audit_ignores_trust_syncs`.

**How it showed.** After the upgrade from format 4, a power cut that one voter did not survive made the audit and certificates wait, despite `trust_syncs`.

**Cause.** `chain-ends` is stored only from format 5, and was stored only at a start, a stop or the end of a recovery. A voter that started before the rise had none, and so counted as suspect.

**Fix.** A voter stores it as the format rises. It also tries again after a failed write, at least every ten seconds. No test covers that second case.

**Cost.** None.

**Tests.** `test_the_audit_heeds_trust_syncs_right_after_the_upgrade`.
