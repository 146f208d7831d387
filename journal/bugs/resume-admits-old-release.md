# `node resume` let an old release into a newer format

External script: `operator-resume_admits_old_release`. Found by a model-run test of the operator's tools.

**How it showed.** An evicted node ran on in 0.1.0 while the format rose. After `node resume` it took groups, stored names in the clear, and crashed.

**Cause.** The release was checked only at a start. An evicted node does not hold the format back, and its start stayed open.

**Fix.** When the format rises to 4 or later, the start of each evicted node that is not known to read it is closed. It gets no lease and cannot
rejoin by erasing its disk, and `resume` is refused until its lease has ended. Its next start checks the release.

**Not done.** Refusing the renewals of evicted old nodes before the rise would keep them from erasing their disks during an upgrade. Making the rise wait
for them would let a stolen machine hold it up.

**Cost.** One field in control's state. An evicted node of the new release may restart once for nothing.

**Test.** `an_evicted_node_that_the_format_has_left_behind_must_start_again_to_rejoin` in control's `state` suite failed before the fix and passes with it.
The script waits for format 3, so it was run with that changed to 3 or later. The script held.
