# A delete past its retention is denied if no clock has reached the date

Found by a recorded load under faults of clocks, in one run of eight. The test shows it in 0.3.0 too.

**How it showed.** Every machine lost power twice, and control's leader was killed three times. Then every wall clock was set back. A delete 2.5 s after its retention's date got 403, where the manual promises 503 with the time left.

**Cause.** A node answers 503 if any clock has reached the date. The wall clocks were behind, and so was the measured time, by the outages that nothing had measured.

**Why it is open.** The only evidence left is what the wall clocks showed before they went back. But they may have been fast then, and to believe them would turn right denials into retries for as long as the correction was. That was not built.

**Expected failure.** `test_a_delete_past_its_date_is_not_denied_under_slow_clocks_after_an_outage`.
