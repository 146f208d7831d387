# A disk that hung in a create, a rename or an unlink held a job for good

Found by a model-run test of combined faults.

**How it showed.** One node's creates, renames and unlinks hung, while its reads, writes and syncs worked. The job waited for as long, and its only blocker was `sweeping`. The same happened with only the unlinks, under any `sweep limit`.

**Causes.** Only reads, writes and syncs were timed. The watch on a sweep's progress did not make up for that: it is off without a usable lease, which a node that cannot store its view lacks, and it was off under a limit.

**Fix.** A real disk also times its opens, creates, renames, unlinks, listings, allocations and truncations. So the node limps after 4 s, and is sick after 30 s, with the call and the file as the cause.
A sweep under a limit is watched too. It may stand still for 30 s more than 256 MiB take at the lowest limit of any tenant.

**Tests.** Both cases of `test_a_job_ends_beside_a_disk_that_hangs_in_a_change_of_names` failed before the fix. `a_sweep_hangs_once_its_limit_no_longer_explains_that_it_stands_still` has the watch.

## One sweep among several

The watch summed all sweeps, so one that hung outside a call to the disk was named only once the others had ended.

**Fix.** Each sweep is also watched by itself, with a minute more of patience. A false alarm would get a sound node evicted, so the time does not run while the sweep waits for a turn, keys or space that others may have. The sum still covers the case that all wait.

**Tests.** `a_sweep_that_hangs_is_named_while_another_goes_on` and `a_sweep_that_waits_behind_another_does_not_hang`. They give the watch its figures; no real sweep was made to hang.
