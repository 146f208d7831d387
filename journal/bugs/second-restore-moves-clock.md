# A second restore ended a retention early

Found by a model-run test of the fixes to restores.

**How it showed.** One storage node had run for longer than the others, and its disk was given up in a restore. A `COMPLIANCE` retention was set. A second restore heard that disk, and once all wall clocks were ahead, the retention ended early.

**Cause.** A restore took the highest reading of the steady clock. But the first restore had missed that time, and periods were then set on its clock, which was behind. A newer backup from before the first restore did the same.

**Fix.** Only readings of the latest era count, whether that is the backup's or a disk's. When a disk shows a later era, the clock is set to its reading, even backwards, so the order of the disks does not matter.
Commands that are on their way carry the earlier reading, so that one never goes back, and the difference is kept beside it. The clock moves ahead only until storage nodes may start.
A node drops its reading as it enters a new era, and a key node's reading only adds to the known downtime.

**On the way.** A disk that registered before format 4 notes no era. The first fix ignored its reading if an earlier release had once restored the cluster, so it now counts for that era.
`a_disk_that_registered_before_format_4_brings_its_clock_though_it_notes_no_era` came with that.

**Not taken.** To set the clock only once every disk is heard would make it leap while nodes have leases.

**Cost.** Retentions end late by the backup's age if control is lost again before any storage node has renewed its lease twice. A restore's state and one logged command have new fields in format 4.
If a second restore hears no disk of the first one's era before it serves, and its backup is from before that era, nothing tells it of that clock.

**Tests.** `a_second_restore_does_not_catch_up_with_what_the_first_one_missed` gained 80 s without the fix. `a_disk_that_one_restore_gave_up_does_not_put_the_steady_clock_ahead_in_the_next` shows it on real processes.
Both fail without the fix and pass with it. They measure the clock, and set no retention.
