# `audit verify` called sound voters damaged while another was evicted

Found by a model-run test of the operator's tools.

**How it showed.** It said that the last entries of a chain were missing, and the next run said intact.

**Cause.** Each voter's newest entry is a claim on the others. The eviction came before they had fetched it, and a copy that is only short was excused for a full disk alone.

**Fix.** If the only faults are short copies, the check runs once more, two seconds later and among the voters of that time.

**Cost.** A real loss of entries takes twice as long to report.

**Test.** `a_copy_that_cannot_fetch_for_a_moment_is_not_called_damaged`. It fails without the fix and passes with it, and the case that showed the bug holds on real processes.
