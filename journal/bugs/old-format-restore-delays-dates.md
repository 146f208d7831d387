# A restore from before format 4 delays every date by the backup's age

Open. Script: `t6keys-old_format_restore_delays_every_date.py`. The cost of [the fix for clocks that are ahead at a restore](clock-ahead-at-restore.md), found by a model-run test of restores. The last release ended these on time.

**How it showed.** A cluster of the last release was restored from a backup that was a minute old. A retention from before the loss, one from after it, and a new `key destroy --at` all ended about 65 s late. Nothing comes early.

**Cause.** The steady clock resumes from the backup. Nodes raise it to their last reading, but they store one only from format 4. By the code, nothing makes up the lag later.

**Why it stays.** No disk of that format has a reading of the steady clock, so the only witnesses of the missed time are wall clocks. To trust them is [the bug that ended retentions early](clock-ahead-at-restore.md).
The operator's confirmation could vouch for the date, but would let one admin's order end every `COMPLIANCE` retention, which no admin may do. Late is the safe side, and a recent backup keeps the lag small.

**Test.** `test_a_restore_from_before_format_4_does_not_delay_a_destruction` is expected to fail. It restores the stored cluster of format 3, with wall clocks set to the moment at which that one stopped.
The destruction was 36 s late with the backup from 37 s before that moment, and 1 s late with the last one. Only the script shows the retentions.
