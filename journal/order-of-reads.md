# Reads and leaks are put in order by the steady clock

## The problem

An exposure list's `read` compared two dates, each by some wall clock. Three releases each added a guess: a common time, then noted steps ahead and the operator's lead, then noted steps back. Each guess needed a leader of control that saw a step of 30 s or more. Smaller steps, and steps during an outage, still made `read` false, and made a crash's gap begin late.

The general check came first. `test_no_step_of_the_clocks_hides_a_read_beside_outages_crashes_and_restores` draws steps of 8 s to 400 s, outages of control, crashes and restores around five leaks, and compares each mark with the true order. It also demands `false` for an object that nobody read, so that null everywhere cannot pass.

## The design

Each record, segment, revocation and end of a lease has a *stamp*: the steady clock's reading, or the stamp of the latest revocation in the view if that is higher. A read is true if its date says so, and null if only its stamp does.

- **After a revocation the order is exact.** No gateway serves without the revocation's view, so a later read's stamp is never lower. That also holds if a restore sets the steady clock back, so a stamp needs no era.
- **A leak's time becomes an age,** by the operator's clock, and is taken off the steady clock. That clock can only have missed time since, so the result errs towards earlier. It is rough, as the `Date` header has whole seconds. So it counts only against a date that it shows to be over 2 s early, and then with a margin of 30 s.
- **A gap hides a read if its end may follow the leak,** by the same rule. Where the stamps at its two ends show a step back, it takes the dates of both clocks.

| Option | Fault |
|---|---|
| One offset between the clocks for each segment | Each election moves it by a second. Either reads just before a revocation are null for an hour, or every late renewal begins a file |
| The gateway's plain reading | It is old by its message's delay, so a read just after the revocation can have a lower stamp |
| An upper bound, from when the renewal was sent | It includes the renewal's commit, so reads just before a revocation are null under load |
| The view's revision | It is exact for a revocation, but says nothing of `--leaked-at` |
| The least time, which adds measured outages | It can leap after a leak, for an outage from before it |

A doubtful read used to make every other object null, which is why the old guesses had to be narrow. Now it makes only its own object null. The API keeps `has_gaps` true for it, so that earlier clients stay safe, and names the objects in `only_doubtful`.

## What stays

The noted steps could not be deleted yet. Records of format 7 have no stamps and are kept for 90 days, and this release serves format 7 during an upgrade. They are in `proto/view/clocks/steps.rs`, control notes none from format 8, and the file can go with format 7's records. One margin in their place was rejected: after one old step of 400 days, every list would be null.

## Costs and limits

- A record grows by about 12 bytes before compression, and is encoded twice, into a buffer of its own. That was not measured.
- After an outage of control between a leak and its order, objects that were read only in that long before the leak, or 30 s more, are null. Slow clocks that were corrected look the same.
- A step back that falls in a longer outage of control does not show in the stamps. A gap's dates then miss it, if it is over 30 s. `read` is not affected.
- A gap is dated by the clocks as they stood at its two ends. The general check first demanded the read's true time or its node's date. That failed in three of 16 runs, when the clocks were 14 s behind at both ends, and 14 s ahead only for the lost read. The gap was in the right place by the clocks that dated its neighbours, and `read` was right. The check now asks for the node's date, or the time by the clocks at the gap's end.
- A cluster whose clocks are under 3 s behind the operator's is taken to agree with it.
