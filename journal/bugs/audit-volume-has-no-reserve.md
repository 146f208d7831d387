# Audit volume has no reserve

**This is open.** A model-run test of power cuts and volumes found it, with `repro/open/power-audit_volume_has_no_reserve_or_warning`.

**How it shows.** An `audit/` on a volume of its own has no reserve, and `status` does not warn as it fills. Once it is full on most voters, reads under a revoked key stop.

**The cause, by reading.** The reserve and `free_bytes` are the data directory's, but `check_space` judges the volume of `audit/`.

**A proposed fix.** Keep a reserve on each volume, and report the fullest. Nothing was tried yet.

**The test.** `test_status_warns_before_the_audits_own_volume_is_full` is expected to fail.
