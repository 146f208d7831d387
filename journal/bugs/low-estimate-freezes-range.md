# A range whose size was estimated too low could stay frozen

Suspected in a reading of the catalog. It has no script.

**How it showed.** A test made the estimate too low by hand. The range froze for a merge, its 5 MB did not fit in a log entry, and it never served again.

**Cause.** Splitting and merging each correct the estimate by a difference. If both do so at once, it also loses what was written meanwhile. That race was not forced: it takes over 3 MiB of writes to an idle range within one scan.

**Fix.** A leader weighs the rows themselves just before it freezes its range.

**Test.** `a_large_range_whose_estimate_is_too_low_is_not_frozen` fails without the fix.
