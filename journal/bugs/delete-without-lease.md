# With no lease, wall clocks alone ended a retention of release 0.1.0

External script: `leads-delete_without_lease_ends_old_retention`. Found by a model-run test of leads from reading the code.

**How it showed.** Under clocks that were ahead, a `DELETE` that was sent again after the leases of gateway and leader had ended removed a `COMPLIANCE` version a year early.

**Cause.** A commit with no reading of the steady clock was taken for one of format 1. A default retention or a `delete_grace` that began in such a commit went by the wall too.

**Fix.** From format 2 a range's leader turns a commit away while neither it nor the sender has a reading. The sender tries again. The fix of a held-up delete's exposure came to stop a leader with no lease too; this one also covers a lease that was granted just before the format rose.

**Cost.** A write that is under way when both leases end waits for control, or fails.

**Test.** `with_no_lease_on_either_side_wall_clocks_end_no_retention_of_the_first_release` fails with both switched off, and passes with them. The script waits for format 3, so it was run with that changed to 3 or later, and holds.

**Lifecycle rules.** A version with no reading is aged from the upgrade, so one that was committed long after it would have only wall clocks to guard its age. That was suspected, and is ruled out: every version that a gateway or a rule adds asks for the reading, and this fix refuses the commit without one.
`no_version_is_committed_while_nobody_has_a_reading_of_the_steady_clock` keeps it so.
