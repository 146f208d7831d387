# A clock for retention that cannot leap

**Problem.** Retention ended when two wall clocks agreed. One bad time server moves them all: 400 days ahead, a one-year lock could be deleted within 8 s.

Control's log now carries a steady clock. It is set from the wall once, and then advances only by the monotonic clocks of control's replicas. Leases pass it on.
It loses the time for which control is down, and the options differ in what they do about that.

| Option | Fault |
|---|---|
| Let it catch up with the wall by 1% | With every clock wrong, a year's lock ends 3.6 days early. After a night's outage, a lock of ten seconds lasts for weeks |
| An operator's order to accept the wall's time | A step after every outage, and a wrong order ends every lock |
| A clock in each range | Idle ranges need entries just to keep time |
| **Never catch up. Each lock stores its end on both clocks** | A lock ends late by the outages during its own life |

The gateway converts an explicit date just after the signature check, when the client has vouched for the node's clock. Converting it at the commit would let a jump during a
slow upload shorten the lock to nothing. Locks from 0.1.0 have one date, which both clocks must pass.

`delete_grace` runs on the same clock. Before, a leader whose clock was behind gave deleted chunks no grace at all; a test confirmed that.

**A default retention with no steady clock.** A node learns the steady clock with its first lease under format 2, so a new or just upgraded cluster has none for up to a second.
`d20_clocks_that_are_behind…` failed in one run of 150. By reading, a gateway that was a month behind then cut control's time down to its own plus 15 minutes, and the retention was over at once. It now takes the later
of the two. The cost is a retention that is too long if control's clock leaps ahead within that second, or during an upgrade. Refusing such writes would avoid both, and was not built.
