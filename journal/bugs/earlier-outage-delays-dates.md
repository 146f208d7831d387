# Earlier outages were added to new dates

Partly open. Script: `t2cat-earlier_downtime_delays_dates.py`. The cost of [the fix for clocks that are ahead](date-set-under-fast-clock.md), found by a model-run test of that fix. The last release ended these on time.

**How it showed.** The cluster was stopped for 40 s. Later a retention, or a destruction ordered through the API with no `Date` header, was set for 4 s away. Neither was over 16 s after its time.

**Cause.** The steady clock had to reach the date too, and it lags by all of control's downtime since the founding.

**Fix.** Each lease carries a time that has surely come. The node notes it against its machine's boot clock, in its `member` file, and reports it with the time since in each renewal.
So any one machine that stays up measures an outage, whether or not its process runs. Control keeps the sum as its known downtime, which is taken off each new date.
Its own wall clock caps that sum, so a boot clock that runs fast adds nothing. The steady clock itself does not catch up, since that would shorten the periods that were set on it.

A destruction that is set for a date [has this bound too](destruction-date-under-fast-clocks.md), and a node [keeps its measurement](clock-behind-forgets-outage.md) until control has taken it.

A node also stores the time that it has reached with each attempt to renew, and after a reboot counts on from that as soon as it starts. So a reboot of every machine loses only the time in which no node ran.

**Left.** Nothing measures that time, an outage from before format 4, or a clock that was behind at the founding. New dates are late by those.
No sound fix exists. After each, the disks and all clocks are exactly as they would be had no time been lost and every wall clock jumped ahead, and then the date must bind.
The client's clock is no witness either, as SDKs sign with the server's time. Trusting the wall once, as the format rises, was dropped for the same reason:
it would trade dates that are late for retentions that end early. Nor does the time since a machine's boot count, as the disk may have come from a machine that ran until just now.

**Cost.** A few bytes in each renewal, lease and `member` slot. A request takes one more lock, only if it gives a date.

**Tests.** `test_an_earlier_outage_does_not_lengthen_a_retention` and `test_an_earlier_outage_does_not_delay_a_destruction` failed before the fix and pass with it, and so does
`an_outage_delays_no_date_as_far_as_a_node_has_measured_it_and_no_clock_hastens_one`. The script holds, and so does that for clocks that are ahead.
`test_an_outage_is_measured_before_and_after_a_reboot_of_every_machine` failed before the count outlasted a reboot, and passes now.
`test_an_earlier_reboot_of_every_machine_does_not_lengthen_a_retention` shows what is left, and is expected to fail.

**The operator as witness.** Commit c5bfed4a added `keyfall confirm-time`, an audited order that counted the gap as downtime. It was taken out again: given while every clock is ahead, it ends `COMPLIANCE` retention early, which P5 forbids even to an admin.

**The answer meanwhile.** A delete after the date got `AccessDenied`. It now [gets 503 and the time left](../unmeasured-time.md), so the delay costs only time.
