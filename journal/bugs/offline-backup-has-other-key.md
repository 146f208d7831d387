# An offline backup had another key under a version's number

Found by a model-run test of restores: `t4restore-offline_backup_has_other_key_of_that_number.py`.

**How it showed.** Control's leader was cut off in a rotation, and the others gave version 2 to another key. After a restore from the old leader's offline backup, objects under the real key
stayed unreadable even once a newer backup had brought its file. New objects went under the other key, and `status` showed nothing.

**Cause.** The offline backup applies its whole log, and a restored control only ever added versions. A disk's other fingerprint for a known number was dropped.

**Fix.** The backup notes the keys that come from entries which may be uncommitted. The first disk that knows such a number, from its view, its known keys or its segments, decides its fingerprint.
The same goes for the first credential key, and a tenant from such an entry gives its name up to one that the disks know.

A disk of release 0.1.0 has no fingerprints, and one that was given up is heard too late. So if a disk has data of that version and cannot name its key, or any disk was given up, the doubt stays, in the view.
Key nodes mint nothing under such a key, and new segments do not bear its fingerprint. All data of that version is therefore under the one key that was committed.
A late disk may still name it, and so may a voter that [knows which key was committed](leftover-key-replaces-real-one.md). `status` asks for a rotation, after which the tenant writes again.

| Not taken | Why |
|---|---|
| Leave those entries out | A tenant that was made in the last second would lose its access key |
| Rotate unasked | A disk that was given up may know the next number too |
| Call the key unknown unless a disk confirms it | The backup's own file would identify it at once |
| Unwrap with any key of that number | Such keys are neither spread nor backed up, so other key nodes would still call the copies damaged |

**Cost.** While no disk has confirmed such a key, an empty directory does not let the other nodes start. Its own disk or `node resume` does.
A tenant whose active key stays in doubt takes no writes until it is rotated, though that key is usually the real one.

**Tests.** `a_key_that_a_cut_off_leader_made_in_vain_gives_its_number_to_the_one_that_disks_know` and `a_tenant_that_a_cut_off_leader_made_in_vain_gives_way_to_the_one_that_disks_know`.
Both fail with the fix switched off and pass with it, and the script holds.
`a_newer_backups_key_takes_its_number_back_though_disks_have_no_fingerprints` and `a_disk_that_was_given_up_brings_the_real_key_of_a_number` failed until the doubt was kept.
`a_key_stays_unverified_through_a_rotation_and_a_second_restore` and what is now `an_unverified_key_takes_no_data_and_a_failed_orders_file_is_no_rival` came with it. The latter fails if a doubtful key may mint.
`a_key_stays_unverified_through_a_rotation_and_a_second_restore` fails if a restore does not take over the doubts in a disk's view.
