# One tenant's unreadable key files stop control

Found by a model-run test of faults in key files. 0.2.0 and 0.3.0 have it.

**How it shows.** One tenant's key file has a mode or an owner that keeps the node from opening it, on two voters of three. After the voters have restarted, control has no leader, and every tenant gets 503. `status` names the files, but also advises restoring every voter. If the files are deleted instead, the voters fetch the key and go on.

**Cause,** from reading. Each of the two fetches the key from the third. A key file is written in place, so the write fails on the file of that name, and `KeyRing::write` holds only what it has written. The key is then missing, and not lost, so the voter withholds its vote (rule 5).

These remedies were weighed at first:

| Option | Verdict |
|---|---|
| Vote with the key in memory | Breaks rule 5, by which a voter has a file for every live key |
| Unlink the file and write a new one | The old one may be sound. It also cannot be overwritten first, so the key would linger in free blocks after its destruction |
| Rename the file aside | A destruction must then find that file, and wait for it. An earlier release would not, and would certify the key as erased |
| Write a second file under another name | The same, and it changes the format |

**Fix.** The first of them after all, since a running voter whose file becomes unreadable has always voted. If a write is denied and the file is there, the node holds the key in memory and does not count it as filed. Destructions and evictions go by what is filed, and so does the majority for a new key. A full disk still withholds the vote.
A failed rewrite in the periodic check is now the node's trouble, so `status` names the file until it is mended. The check's other errors are not, since a lost key would then make every voter sick.

**Test.** `test_one_tenants_unreadable_key_files_stop_no_other_tenant`.
