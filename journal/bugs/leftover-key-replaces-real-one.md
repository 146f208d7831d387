# A leftover key file replaced a real key that was in doubt

Found by a model-run test of the fixes to restores. [An earlier fix](offline-backup-has-other-key.md) had caused it.

**How it showed.** The storage disks were of 0.1.0, so the active key of a restored offline backup stayed in doubt. A voter that had kept its directory had a file of the same number, from a rotation that failed.
Control took that for the real key, and the data could not be read. A key from a second cut-off leader's offline backup did the same. So did either under a number that only the disks showed, where it also took new data
and could never be corrected. Once, a job advised deleting objects that a later backup brought back.

**Cause.** Any key file of that number counted. But a key is stored before control commits it, so a file shows nothing.

**Fix.** A key node's roster notes the keys that it knows as committed, for as long as control is sure of no key of that number. They come from its own earlier rosters, and from `backup restore` of a backup that did not doubt them.
Only those correct a key or end a doubt. Any other file may fill an unknown number, so that reads try it, but then stays in doubt. While a tenant has such a key, a job's advice begins with the later backup.

**Not taken.** To undo the correction by key files would leave the real key of a later backup useless.

**Cost.** The roster and a key node's report have new fields in format 4. A tenant whose key came from a backup with a damaged `control.state`, or from an offline backup's last moments, needs a rotation before it writes.
If two offline backups both doubt their keys of one number, the one that control was restored from stays; restore control from the other if its data cannot be read.
An offline backup that an earlier release made notes no doubts, so all its keys count as committed.

**Tests.** On real processes, `a_key_that_was_made_in_vain_does_not_replace_a_real_one_that_is_unverified` and `a_key_that_was_made_in_vain_takes_no_data_under_an_unknown_number_and_gives_it_back` failed before the fix and pass with it.
They make the two keys by running one copy of a cluster twice, and mark a backup's doubts by hand. `a_voter_that_kept_its_disk_offers_only_the_key_that_it_saw_committed` covers the failed order.
`an_unverified_key_takes_no_data_and_a_failed_orders_file_is_no_rival` replaces a test that required such a file to be offered.
