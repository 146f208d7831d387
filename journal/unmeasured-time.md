# Time that no node measured

**Problem.** A date ends only once the *least time* has reached it. That is the steady clock plus the outages that some machine's boot clock measured. It falls behind for good after a reboot of every machine while no node ran,
a founding under a clock that was behind, or a restore from before format 4. [Every later date is late](bugs/earlier-outage-delays-dates.md) by that much, and so is a retention that ran through any outage of control.
Until then a delete got `AccessDenied`, though the date had passed. That is a wrong answer, and nothing explained it.

## No rule inside the cluster can end such a retention on time

Take two histories that are the same until every node stops, at time T.

- In A, the machines are off for a month, and start with right clocks.
- In B, they start at once, and every wall clock has jumped a month ahead.

Disks, boot ids, boot clocks and wall clocks can be the same in both. A client then sets a retention until T plus a month and a minute. Its request is the same too, since SDKs sign with the server's time.
So a delete two minutes later gets the same answer in both. Success breaks P5 in B, and a denial is wrong in A.

We first concluded that somebody outside must say which history it is. That overlooked a third answer, which is right in both: "I cannot tell yet".

## Options

Only the last four were built.

| Option | Fault |
|---|---|
| Trust the wall clocks across a reboot | A boot is just when a bad time server steps them |
| Follow the wall clocks slowly | Clocks that stay wrong end dates early, by less |
| Count the time since the machine's boot | The disk may have come from a machine that ran until just now. It also misses the power cut itself |
| Ask a signed time service | It is one more wall clock, and many sites cannot reach one |
| Refuse new retention dates while time is unmeasured | After a power cut, every backup to a locked bucket would fail |
| An admin's order that the clocks are right | A token and wrong clocks could end a `COMPLIANCE` retention early |
| A time that an operator states on a key voter's host | See below |
| A warning in `status` | Nothing safe can clear it, so its alert would fire for good. It became the metric `unmeasured_seconds` |
| **Answer 503, with the time left** | The retention is still late |

## Why the operator's word was dropped

`keyfall node confirm-time TIME` is in commit 69be4961. It refused a time that was ahead of the clocks, but not the time of clocks that were ahead, which is what `date` prints on that host.
We moved every clock ahead, and ran each case once with and once without such a confirmation:

| Case | Without | With |
|---|---|---|
| A `COMPLIANCE` retention that is set afterwards | It binds | Deleted ten minutes early |
| A destruction that was scheduled before | It waits | The key is destroyed a week early |
| An access key, once the clocks are right again | It works | Refused a week early |

None of that can be undone. The defence was that root on a voter's host can make the node lie anyway. But `status` advised the command in just the case in which it does harm, and P5 needed a new limit.
Nor did it remove the wrong answer. That stayed for retentions from before the command, and for outages under the warning's 30 s.

That branch's test of history B signed with the true time. The gateway then counts the period from the signature, so the retention binds even after a false confirmation. The test now signs as an SDK would.

## What was built

The range decides as before. When it refuses a change because of a lock, the gateway looks the version up. If only a retention is in the way, and its date may have passed, the answer is `ServiceUnavailable` with the seconds left.
No stored format or message changed, and nothing ends sooner.

A gateway that saw its clocks jump over a date still denies. A date must be ahead when it is set, so that one was set by the clocks as they were, and its period has not passed.
For that the gateway counts on from the wall clocks at its start, by the boot clock.
It does not trust that count in its first start after a reboot, since a machine without a working hardware clock boots behind and is set later.

**Cost.** One lookup for each change that a lock refuses. SDKs repeat a request that gets 503, and a load balancer may count it against the node.

**Left.** Dates are as late as before.

## Clocks that were behind, and were set

At first the gateway denied until its own count had reached the date, whatever the date. If the clocks had been behind at its start and were then set, it denied deletes after their dates until it was restarted.

Two histories look the same here too. In one the cluster starts a month behind and is corrected. In the other it starts right and jumps a month ahead. A client then sets a date a minute away, by the new clocks.
Two minutes later a denial is right only in the second, so both must get 503. Only the dates that the jump skipped are different, and keep their denial.

Answering 503 after every jump was rejected, since it would tell a client to retry a delete that a retention of years stops.
The scenario `a_date_that_is_set_while_every_clock_is_ahead_binds_until_it_comes` is the second history, and had asked for 403. It now asks for 503 with a wait of a month, and for the version to be there.

## Tests

`test_a_retention_that_an_outage_made_late_costs_a_wait_and_no_denial` is history A, and `test_clocks_that_jump_at_a_reboot_of_every_machine_do_not_pass_for_an_outage` is B. Both got 403 before the change.
`test_an_earlier_reboot_of_every_machine_does_not_lengthen_a_retention` still shows the delay.
`test_a_founding_under_clocks_that_were_behind_costs_no_denial` is the corrected founding. Without a restart it got 403 before that change.
