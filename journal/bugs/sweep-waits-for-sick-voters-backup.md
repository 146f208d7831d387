# A sweep waited ten minutes for the backup of a voter that took no calls

A model-run test of backups found it, and the [wait for a backup](job-waits-for-no-backup.md) caused it. It has no script.

**How it showed.** The only voter with a working backup could call out, but took no calls. A job stayed at 0 B for 595 s, and `status` gave no reason.

**Cause.** That voter's replica gets no entries, so it never hears of the key, and no update of its backup fails. Control asked only whether the voter was up.

**Fix.** Control waits only for a voter that is fit, and looks again when one becomes sick.

**Cost.** A sweep does not wait for the backup of a voter that is sick for another reason.

**Test.** The last case of `in_format_7_a_sweep_is_held_only_while_a_working_voters_backup_lacks_its_key` fails without the fix and passes with it. The finder's case holds.
