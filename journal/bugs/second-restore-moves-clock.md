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

**Tests.** `a_second_restore_does_not_catch_up_with_what_the_first_one_missed` gained 80 s without the fix. `a_disk_that_one_restore_gave_up_does_not_put_the_steady_clock_ahead_in_the_next` shows it on real processes.
Both fail without the fix and pass with it. They measure the clock, and set no retention.

## When the second restore hears no disk of the first one's era

**How it showed.** By reading, and then on the state machine. The second restore gave up every disk of the first one's era, and took a clock that was a day ahead of it. A disk of that era came back, with its retentions.

**Options.**

- Store the era with each deadline, and count an unheard era's period again in full. Each retention would need its era and its period, each range the list of eras, and rows of format 4 have neither. A retention of seven years could double.
- Set the clock back when such a disk turns up. This was taken. A retention of that era can come back only on a disk of that era, and each such disk passes through control before its node starts. It covers `delete_grace` too, and changes no row.

**Fix.** Each restore notes in the view which era's clock it took up, and at what reading. A disk of an era in between shows what was gained: that reading less its own. Control sets the clock back by this,
and lets no disk of an earlier era start until every lease with the old reading has ended. A disk with no reading yet counts with the one that its era began with.

**Wrong first ideas.** To set the clock to the disk's reading, as during the gathering, would also have thrown away all the time since the second restore, which may be months.
And one setback was not enough: a third restore takes the highest reading of an era, which may be from before the setback. So the view has each era's setback, and the next restore applies it again.

**Cost.** Periods that were set after the second restore end late by the setback, which is at most the time that the first restore had missed. A further restore delays them by as much again.
Two restores that both ran in format 4 have no such note, and are not corrected.

**Tests.** `a_disk_of_an_era_that_a_restore_did_not_hear_starts_only_under_a_clock_that_gained_nothing` and `a_reading_from_before_a_setback_does_not_undo_it_in_the_next_restore` fail when no restore makes the note.
`a_late_disk_of_the_era_that_was_heard_leaves_the_clock_alone` guards the other side. They measure the clock, and set no retention.

**Two restores in format 4.** As the format rises to 6, control now makes the missing note, with the present reading. That is no lower than the one that the restore took up, so a disk of an unheard era sets the clock back by at least the gain.
Later periods then end late by up to the time between that restore and the upgrade. The test is `two_restores_in_format_4_gain_no_time_for_a_disk_that_comes_after_the_upgrade`, which fails without the note.

**Expected failure.** `two_restores_in_format_4_gain_no_time` shows what is left: a disk that turns up while the format is still 4. Both releases must apply its command alike, and the disk's reading is gone once its node has started, so nothing can correct that later.
