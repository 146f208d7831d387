# One torn sector made a log doubtful for good

Script: `finds/t3core-torn_sector_marks_log_for_good.py`. Found by a model-run test of the core under faults.

**How it showed.** A power cut tore a frame that reached only a few bytes into its last sector, which cannot be told from damage. The node caught up and settled.
After a later power cut that another node did not survive, no range had a leader until `skip-recovery`.

**Cause.** `damaged-frame` was never removed, and a doubtful log vouches for nobody.

**Fix.** It is removed once every replica on the node has a complete log, and that is synced.

**Limit.** If the tear and the death come in one power cut, the ranges still wait: that log may really have lost a write that only the dead node shared.

**Test.** `a_log_that_has_caught_up_after_damage_counts_in_a_later_power_cut`.
Seen to fail with the fix switched off, and to pass with it. The script holds.
