# A node that a restore never listed was on no certificate, and a second restore let it in

Suspected by a model-run reading of [restores before format 4](restore-before-format-4.md), and shown on control's state machine only.

**How it showed.** A key node joined after the backup and missed the confirmation, so it was refused and kept its keys. Later certificates had no word of it. After a second restore it was admitted, though it may have been evicted.

**Cause.** Control has no record of such a node, and each restore began with no confirmation.

**Fix.** An unknown node whose disk is from before the last era that served is treated as one that missed the confirmation. Each later certificate says that nodes which control does not list may have keys or copies.

**Not taken.** To list the node as evicted would have it erase its keys, and it may have the only file of one that is newer than the backup. Nor would that cover a node that never turns up.

**A second way.** If the second restore is from the old backup too, only the storage disks show the first. Such a voter that started before any of them was heard became a member.
From format 5, a key node that control does not know, and whose disk has run, waits until every storage disk is heard or given up. The wait cannot block the restore, as only the voters that found control are needed to read the disks.
A disk's era now also counts if it has a view but no reading of the clock. `a_voter_that_missed_the_confirmation_does_not_get_in_before_the_disks_are_heard` fails without the wait.

**Tests.** `a_key_node_that_missed_the_confirmation_stays_out_after_a_second_restore` and `a_certificate_says_that_a_restore_before_format_4_may_not_know_every_disk` fail without the fix and pass with it.
