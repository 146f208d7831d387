# An offline backup had another key under a version's number

Found by a model-run test of restores: `t4restore-offline_backup_has_other_key_of_that_number.py`.

**How it showed.** Control's leader was cut off in a rotation, and the others gave version 2 to another key. After a restore from the old leader's offline backup, objects under the real key
stayed unreadable even once a newer backup had brought its file. New objects went under the other key, and `status` showed nothing.

**Cause.** The offline backup applies its whole log, and a restored control only ever added versions. A disk's other fingerprint for a known number was dropped.

**Fix.** The backup notes the keys that come from entries which may be uncommitted. The first disk that knows such a number, from its view, its known keys or its segments, decides its fingerprint.
The same goes for the first credential key, and a tenant from such an entry gives its name up to one that the disks know.

**Not done.** Leaving those entries out would cost a tenant that was made in the last second its access key. A disk of release 0.1.0 has no fingerprints, and a disk that was given up is heard too late, so neither can correct a key.

**Cost.** While no disk has confirmed such a key, an empty directory does not let the other nodes start. Its own disk or `node resume` does.

**Tests.** `a_key_that_a_cut_off_leader_made_in_vain_gives_its_number_to_the_one_that_disks_know` and `a_tenant_that_a_cut_off_leader_made_in_vain_gives_way_to_the_one_that_disks_know`.
Both fail with the fix switched off and pass with it, and the script holds.
What is left is expected to fail in `a_newer_backups_key_takes_its_number_back_though_disks_have_no_fingerprints` and `a_disk_that_was_given_up_brings_the_real_key_of_a_number`.

Three fixes for that were weighed on paper, and none was built:

| Option | What it lacks |
|---|---|
| Keep the doubt, so that a late disk or a restored file may still correct the key | Data may be under the doubtful key by then, so control would have to rotate before it serves clients |
| Call the key unknown unless a disk confirms it | On disks of 0.1.0 that loses it in the usual case, in which it is the real one |
| Unwrap with any key of that number | Such keys are neither spread nor backed up, so other key nodes would still call the copies damaged |
