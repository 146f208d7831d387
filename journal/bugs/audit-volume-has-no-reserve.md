# Audit volume has no reserve

A model-run test of power cuts and volumes found it, with `repro/open/power-audit_volume_has_no_reserve_or_warning`.

**How it showed.** An `audit/` on a volume of its own has no reserve, and `status` does not warn as it fills. Once it is full on most voters, reads under a revoked key stop.

**The cause.** The reserve and `free_bytes` are the data directory's, but `check_space` judges the volume of `audit/`.

**The fix.** `Reserve` keeps a ballast on each distinct volume of the data directory, `audit/`, `control/` and `keys/`. The node reports one that is nearly full if there is one, and otherwise that with the fewest free bytes.

**The cost.** Up to 64 MiB on each such volume.

**The test.** `test_status_warns_before_the_audits_own_volume_is_full` and `a_folder_on_its_own_volume_has_a_reserve_and_is_reported_as_it_fills`.
