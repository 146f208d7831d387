# One tenant's unreadable key files stop control

Found by a model-run test of faults in key files. It has no script in `repro/`. It is open, and 0.2.0 has it too.

**How it shows.** One tenant's key file has a mode or an owner that keeps the node from opening it, on two voters of three. After the voters have restarted, control has no leader, and every tenant gets 503. `status` names the files, but also advises restoring every voter. If the files are deleted instead, the voters fetch the key and go on.

**Cause,** from reading. Each of the two fetches the key from the third. A key file is written in place, so the write fails on the file of that name, and `KeyRing::write` holds only what it has written. The key is then missing, and not lost, so the voter withholds its vote (rule 5).

These remedies were weighed, and none was built:

| Option | Verdict |
|---|---|
| Vote with the key in memory | Breaks rule 5, by which a voter has a file for every live key |
| Unlink the file and write a new one | The old one may be sound. It also cannot be overwritten first, so the key would linger in free blocks after its destruction |
| Rename the file aside | A destruction must then find that file, and wait for it. An earlier release would not, and would certify the key as erased |
| Write a second file under another name | The same, and it changes the format |

Renaming is the likeliest remedy, with a name that destructions, rotations of the root key and backups all know.

**Way around it.** Mend the files' owner and mode. Service returns without a restart.

**Test.** `test_one_tenants_unreadable_key_files_stop_no_other_tenant` is an expected failure. It also checks the way around. In one of 34 runs beside the expected failure for [slow clocks](slow-clocks-delay-date-rules.md), one of the two ended otherwise, and its output was not kept. The run's length fits a leader that was elected early and stayed, so this mark is not strict. That cause is a guess.
