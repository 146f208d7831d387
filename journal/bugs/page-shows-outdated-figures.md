# Page shows outdated figures

**This is open.** A model-run test of the status page in Chromium found it. It has no script.

**How it shows.** The page can show outdated or doubled figures. A certificate's row ignores addenda, and the audit can be 30 s old with no sign. The chart can count a job twice, and the count of clean nodes includes an evicted one that runs.

**The cause, by reading.** The page does not read `disks_accounted_for`, and fetches the audit less often than the rest. The doubled sample probably comes from `Reading::done_by`, once the job's record is gone.

**A proposed fix.** Subtract the addenda, date the audit, and take the last sample before the record goes. Nothing was tried yet.

**The test.** `test_a_destroyed_disk_is_not_shown_as_outstanding` is expected to fail.
