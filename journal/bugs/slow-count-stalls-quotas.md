# One slow count held up every quota

Suspected in a reading of control, then shown in a test. It has no script.

**How it showed.** While one tenant's count waited for its ranges, for up to 100 s, no count of another tenant began.

**Cause.** Counts ran in rounds, and a round ended with its slowest count.

**Fix.** Each count begins when it is due. Eight run at once, and one that has taken 5 s no longer counts among them.

**Cost.** While ranges are down, up to 160 counts may be open.

**Test.** `a_count_that_does_not_end_holds_up_no_other_quota` fails without the fix.
