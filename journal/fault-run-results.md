# The fault run's results

Here and in `bugs/`, an *external* script or load is one that a model-run test wrote, and that is not in this repository.

## With several disks, on 55001fd0 and e646a470

The dev profile, at 400 requests a second beside other work, with `--disks 3`. **Eleven of twelve passed.**

| Faults | Seed | Count | Jobs | Checked operations |
|---|---|---|---|---|
| Every family | 207231, 37343 | 15 | 24 | 259,429 |
| Pulled, empty, old, wrong and full disks | 303102, 308467 | 73 | 26 | 218,351 |
| Sick disks | 451896, 868303, 534854 | 23 | 48 | 467,661 |
| Drains and commands | 597116 | 9 | 14 | 122,060 |
| Power cuts and restarts | 954336 | 37 | 16 | 80,699 |
| Every family, with `--backups` | 967594 | 15 | 23 | 129,588 |
| `missing-mounts` | 589368 | 4 | 11 | 67,300 |
| Mounts and evictions: **failed** | 120781 | 14 | 14 | 138,166 |

In the one that failed, five nodes each started once without one disk. Three of the real disks were then refused for good, as [beside two stand-ins](bugs/two-stand-in-disks.md). An object stayed unreadable, and two jobs waited.

With the fix of 9afa9941, all 24 `missing-mounts` of seeds 488178, 514539 and 689009 ended unaided, and seed 702503 passed with `late-mount`, `empty-disk` and `stale-pair`. Before it, one of five had failed.

**Seed 488178 failed on a panic** during a node's clean stop, and on nothing else. See [the bug](bugs/panic-as-several-disks-stop.md).

Two earlier rounds failed on a check that was wrong: it did not know that a gap in the access log names its gateway `storage-1/0`.

## On e10d110

Later commits change only tests and text. An optimised build without LTO, each round with a fresh seed, at 600 requests a second beside other work. **Four of five passed.**

| Run | Seed | Faults | Jobs | Checked operations |
|---|---|---|---|---|
| Every family | 915207 | 10 | 13 | 94,405 |
| `--backups` | 527486 | 6 | 14 | 101,820 |
| `--single` | 680932 | 26 | 13 | 104,986 |
| `--upgrade` from 7524ba6: **failed** | 994219 | 37 | 36 | 217,970 |
| `--upgrade` from 021fbf0 | 31411 | 41 | 40 | 224,141 |

In the one that failed, [the check was wrong](bugs/fault-run-wants-erased-voter-listed.md). With its first replacement, that seed and seed 766294 passed. With the present one, three rounds of `--faults replace` passed.

A model-run test checked the external recorded load with `--null-self-copies` against the promises. Seeds 101002, 101004 and 101005 held, with 375,746 answers, 100 jobs and 90 faults. Two more runs ended on an error of that test's own harness.

Of the 145 external scripts, 140 held. The other five are those [of 7285637](#on-7285637), without `known-bad_blocks_stop_job`. The four variants were written again and held. A second model-run test found them as strict, and saw each fault on 7524ba6.

Of the first 10,000 seeds of the simulation from 9200000, two failed. So did one of 6,000 on 74d9e33, and none of 3,000 on 7be73cb. No check was changed for them, and they have no tests of their own.

| Seed | What happened |
|---|---|
| 9201451 | A chunk was on no member of its group. One member had missed it, and another had lost it in a rollback too short for control to notice. The group then moved on from the third while that was down. That node still had the chunk; the run ended before it could hand it over |
| 9208393 | A read at rest went to a node that was evicted at that moment. It seems that an order from before the faults ended took effect nine seconds late. That was not confirmed |
| 9004265, on 74d9e33 | A node had lost `segments/` as another member of its groups came back on another disk. The first waited for the second's refill, and that for the first, for good. The README has it as a limit |

## On feb2af1

An optimised build without LTO, each round run once with a fresh seed, at 600 requests a second beside other work. All five passed.

| Run | Seed | Faults | Jobs | Checked operations |
|---|---|---|---|---|
| Every family | 318096 | 15 | 18 | 96,418 |
| `--backups` | 872608 | 15 | 16 | 108,314 |
| `--single` | 398077 | 26 | 15 | 107,978 |
| `--upgrade` from 7524ba6 | 351589 | 40 | 37 | 203,766 |
| `--upgrade` from 021fbf0 | 940188 | 37 | 35 | 214,081 |

Of the first 1,000 fresh seeds of the simulation, one failed, for a ballast that a key node changed on another cluster's disk. That is fixed.
On the way there, 1 of 3,000 seeds failed on 050d544, for a deadlock of control's recovery; 90 of 6,000 on 838fa8b, all with a node that never served again, as in the wait for a folder that was then mended; and none of 1,000 on 1784ab3.

## On 7285637

An optimised build without LTO, each round run once with a fresh seed, at 600 requests a second beside other work. All five passed.

| Run | Seed | Faults | Jobs | Checked operations |
|---|---|---|---|---|
| Every family | 748689 | 8 | 11 | 72,748 |
| `--backups` | 987622 | 6 | 13 | 97,690 |
| `--single` | 697585 | 20 | 13 | 96,507 |
| `--upgrade` from 7524ba6 | 69598 | 44 | 40 | 217,397 |
| `--upgrade` from 021fbf0 | 338721 | 38 | 40 | 214,158 |

Of the 145 external scripts, 139 held on that build; those that wait for format 3 were given 4. The other six:

| Script | Why |
|---|---|
| `known-bad_blocks_stop_job` | The bug was still open then. It is [fixed](bugs/bad-block-stops-job.md), and the script holds |
| `known-rebuild_loses_writes_of_live_node` | Three disks of five are lost at once, which is beyond the promises. The README has it as a limit |
| `keys-exposure_differs_from_certificate` | It wants an exposed upload left off the list, which is now there as `late` |
| `known-restore_from_before_rejoin` | It reads through a node that is rightly evicted |
| `operator-restore_after_old_release_reuses_version` | It lacks the step `access-key confirm` |
| `power-crash_in_sweep_on_full_disk_stops_job` | Not set up: it waits for a large output, which a full disk no longer has |

Each of the last four has a variant that held on an earlier build, and that a second model-run test has checked.

## On bbfdbd5 and a0018fe

Optimised builds without LTO, run by model-run tests on a machine that other work kept full. Each round ran once, at 600 requests a second, and passed. No node ended by itself.

| `--faults` | Seed | Faults | Jobs |
|---|---|---|---|
| `full-disk,full-disks,kill,freeze,flip-bits,restart-all` | 941101 | 9 | 10 |
| `missing-mounts,full-disk,kill,freeze` | 941102 | 29 | 9 |
| `full-disk,stays-full,full-disks,kill,flip-bits,freeze`, with `--overlap minority` | 941103 | 24 | 10 |
| `full-disks,full-disk,restart-all,flip-bits,missing-mounts` | 941104 | 9 | 11 |
| `full-disks,kill,freeze,flip-bits`, with `--upgrade` from 7524ba6 | 941106 | 33 | 34 |

The tool cannot limit a sweep. A separate load ran limited jobs on ext4 under power cuts, pauses, flipped bits and passing errors, nine times, eight of them on full disks. Every job ended.
The external recorded load with `--null-self-copies` held for seeds 94101, on 246747d, and 94102 to 94104. One key's search in 94101 was undecided.

## On b5f862c

An optimised build without LTO, each round run once with a fresh seed, at 600 requests a second on a machine that other work kept full. **Five of six rounds passed.**
No client got a wrong answer, and no node ended by itself.

| Run | Seeds | Passed | Faults | Jobs | Checked operations |
|---|---|---|---|---|---|
| Every family | 277023-4 | 2 of 2 | 43 | 43 | 307,445 |
| `--backups` | 569899 | 1 of 1 | 14 | 15 | 121,672 |
| `--single` | 615217 | 1 of 1 | 24 | 13 | 105,372 |
| `--upgrade` from 7524ba6 | 408205 | 1 of 1 | 38 | 36 | 210,329 |
| `--upgrade` from 021fbf0 | 674718 | 0 of 1 | 33 | 36 | 295,714 |

Seed 674718 gave `BadEvidence`: a `reprotect --again` for version 6 ended with a newest certificate for version 7. Control's leader was put back to 021fbf0 while that command ran.
The order was [repeated on a key node of the other release](bugs/order-repeated-across-releases.md), and applied twice. With the fix the seed passed, in one run of an unoptimised build.

On 171a1e5, the simulation's seeds 3100000 to 3102999 passed. On 89ac157, the external recorded load with `--null-self-copies` held for seeds 73101 and 73102.
With 73103 the loser of two racing deletes got 404, which has its file in `bugs/`.

On b5f862c, 60 of the 61 scripts for lost data, wrong answers, backups and upgrades held; those that wait for format 3 were given 4.
`known-restore_from_before_rejoin` reads through a node that is now rightly evicted. A variant that reads through every member holds, and shows the fault on 7524ba6; a model-run test checked it.

## On 3383ef1

An optimised build without a profile, each round run once, with fresh seeds but for one. **25 of 28 rounds passed.** Two missed a time limit, and one was a
false alarm. No client got a wrong answer, and no node ended by itself. Up to 14 clusters shared 32 cores with other work, so most had 16 clients and
400 requests a second, a sixth of the default.

| Run | Seeds | Passed | Faults | Jobs | Checked operations | Longest wait at a healthy node | Longest revoke |
|---|---|---|---|---|---|---|---|
| Every family: 71 slips, and 75 sicknesses | 57878-89 | 12 of 12 | 324 | 347 | 1,666,913 | 10.4 s | 5.3 s |
| `--upgrade` from 021fbf0, format 1 | 928179-81 | 3 of 3 | 90 | 96 | 379,851 | 6.4 s | 4.8 s |
| `--upgrade` from format 2 | 836034 | 1 of 1 | 33 | 30 | 128,851 | 0.7 s | 3.6 s |
| `--families slips --backups` | 967499-500 | 2 of 2 | 42 | 43 | 215,078 | 1.2 s | 7.3 s |
| `--families sickness`, all ten kinds | 603327-9 | 2 of 3 | 47 | 94 | 502,149 | 1.4 s | 4.6 s |
| The same, with a seed that had failed before 95392b4 | 958739 | 1 of 1 | 11 | 22 | 87,661 | 0.3 s | 5.1 s |
| `--faults cut-link` | 882050 | 1 of 1 | 16 | 31 | 113,707 | 0.7 s | 1.1 s |
| `--nodes 20 --hot-range`, 80 clients | 580866 | 0 of 1 | 9 | 12 | 346,062 | 0.9 s | 10.3 s |
| `--overlap minority --key-learners 2 --key-nodes 5` | 388283 | 1 of 1 | 102 | 15 | 97,133 | 1.8 s | 5.5 s |
| `--large-objects --reprotect-all` | 760072 | 1 of 1 | 25 | 13 | 124,123 | 4.1 s | 0.7 s |
| `--nodes 7 --faults stale-trio` | 244343 | 1 of 1 | 23 | 16 | 60,759 | 8.0 s | 3.5 s |
| `--single` | 295089 | 0 of 1 | 42 | 22 | 112,734 | 1.2 s | 7.3 s |
| All | | 25 of 28 | 764 | 741 | 3,835,021 | 10.4 s | 10.3 s |

Clients of healthy nodes got errors only during `missing-mounts`, when most storage nodes lack their disks. All but five of their waits of over 2 s met that or `stale-trio`.

| Seed | Finding | What happened | State |
|---|---|---|---|
| 580866 | `Unnamed` | The syncs of the first key node in the admin's config hung, and commands took 10 s each. Jobs finished and clients did not notice. By reading, that node holds each request while it waits for a lease | A command now turns to another key node when its own is not ready. The seed then passed on a test build, with four such hangs and no revocation over 1.4 s. The other rounds were not repeated |
| 295089 | `Slow` | A revocation took 7.3 s, against a limit of 6. A storage node had been killed, and control's leader was killed during the wait | Open |
| 603329 | `KeyKept` | A false alarm. `stray-file` had left random bytes under a key file's name with `.bak` added, and the node rightly kept them | The check now skips that name. The round was not run again |

### Separate machines, on 3383ef1

Three key nodes, six storage nodes and a recorder, for 240 s, with the profile-guided build. Every check passed.
There were 11 power cuts of one node, four of all key nodes, one of all storage nodes and one of all nine, and four partitions.
316,120 operations were checked; 3,238 requests failed, and the longest wait was 7.9 s. 108 certificates verified, as did the audit. No node panicked, and no file had plaintext.

## On db07d58

Commit `db07d58`, the profile-guided release build, fresh seeds, each run once. All 18 rounds, all 5,000 simulation seeds and the run on
separate machines passed. No client got a wrong answer, and no node ended by itself.

### One machine

32 cores at the default load, with eight rounds at a time for four minutes. The two with `--single` took 150 s, beside the simulation.
No client of a healthy node got an error, in 9.6 million requests.

| Run | Seeds | Passed | Faults | Jobs | Checked operations | Longest wait at a healthy node | Longest revoke |
|---|---|---|---|---|---|---|---|
| Default | 799215275-8 | 4 of 4 | 246 | 121 | 2,647,159 | 1.7 s | 5.7 s |
| `--overlap minority` | 799215295-6 | 2 of 2 | 200 | 41 | 1,072,478 | 5.8 s | 4.6 s |
| `--nodes 8 --key-nodes 5` | 799215315-6 | 2 of 2 | 117 | 62 | 994,717 | 1.9 s | 4.4 s |
| `--faults silence,replace,stale-pair,evict,drain,grow,restart-all,old-disk` | 799215335-6 | 2 of 2 | 124 | 48 | 930,405 | 1.9 s | 3.2 s |
| Faults that need no root, on ext4 | 799215355-6 | 2 of 2 | 96 | 67 | 1,338,882 | 0.9 s | 5.0 s |
| `--single` | 799215375-6 | 2 of 2 | 62 | 40 | 890,202 | 0.9 s | 3.2 s |
| `--key-learners 2 --reprotect-all` | 799215395 | 1 of 1 | 52 | 25 | 629,692 | 2.8 s | 1.5 s |
| `--key-learners 2 --overlap minority` | 799215415 | 1 of 1 | 142 | 19 | 440,099 | 2.1 s | 8.7 s |
| `--key-learners 1 --backups` | 799215435 | 1 of 1 | 44 | 28 | 715,843 | 2.5 s | 3.3 s |
| `--large-objects` | 799215455 | 1 of 1 | 56 | 19 | 481,644 | 1.8 s | 3.3 s |
| All | | 18 of 18 | 1,139 | 470 | 10,141,121 | 5.8 s | 8.7 s |

Of 56 waits of over 2 s, 52 met several faults at once, as did the longest revoke. The other four, of up to 2.8 s, came while a key node's
disk was full, just after a `stale-pair` had ended. Their cause is not known.

| Covered | Count |
|---|---|
| `kill`, `freeze`, `stop`, `restart-all` | 187, 153, 45, 20 |
| `partition`, `one-way`, `stale-pair`, `clock-jump` | 114, 116, 20, 55 |
| `old-disk`, `empty-disk`, `flip-bits`, `full-disk` | 137, 85, 57, 47 |
| `replace`, `evict`, `silence`, `grow`, `drain` | 29, 22, 16, 17, 19 |
| Faults of key nodes without a vote, among those | 82 |
| Evicted nodes that ran and stayed out | 15 |
| Splits of ranges | 654 |
| Jobs with `reprotect --all` | 12 |
| Samples of ciphertext, and key files, that the disks were searched for | 9,320, 2,312 |
| Unwraps found in the audit | 16,539,819 |
| Scheduled and cancelled destructions | 281, 246 |
| Refusals under retention | 31,937 |
| Buckets deleted beside writes, and kept by one | 7,192, 6,363 |
| Access keys revoked, root keys rotated, node certificates renewed | 1,818, 131, 140 |
| Objects of 16 to 96 MiB written, and reads of them | 26, 52 |
| Backups made, backups that ended with an error, restores of every voter | 102, 3, 1 |

The [simulation](../docs/testing.md#the-simulation) ran 5,000 seeds from 799215275.

A rolling upgrade of eight nodes from `12d64c1` passed, with two jobs and a SIGKILL in each mix of builds: 60,554 checked operations, and no wait
over 0.1 s. 748 requests could not reach their node or lost their connection; healthy nodes' clients were not counted apart.

### Separate machines

Three key nodes, six storage nodes and a [recorder](../docs/testing.md#on-real-machines), each on a two-core virtual machine, over HTTPS, for 325 s. Every check passed.

| | |
|---|---|
| Power cuts, which drop unsynced writes | 15 of one node, two of a node whose disk was capped at 80 operations a second, one of two storage nodes, two of all nine |
| Other faults | Two pauses, three partitions, and 18 s of delay, loss, reordering and duplication at one node |
| History | 359,210 checked operations, read back at the end. 8,446 requests failed: 8,282 could not reach their node, and 164 lost their connection. 432 waited over 2 s, the longest 8.1 s. Healthy nodes' clients were not counted apart |
| Jobs | 468, counted for each tenant, half of them through `reprotect --all`. They rewrote 7,139,529 copies; the longest took 13.3 s. Each certificate verified and named all nine disks |
| Audit | It verified, and had each revocation, destruction and swept copy |
| Disks | No destroyed version's segment or key file, at the end or as any of 37 restarts found its disk. At the end, no plaintext and none of 596 samples of old ciphertext. The same search found live ciphertext on every storage node |

## On the way to format 5

All are debug builds on a busy machine, with the fault run at 800 requests a second and every family of faults.

| Build | Run | Result |
|---|---|---|
| After the first merge | Two rounds, seeds 658896 and 658897 | Passed: 42 faults, 41 jobs, 328,412 checked operations |
| Before 13e44177 | `--upgrade` from 8b37ca8, seed 453350 | Passed: 40 faults, 35 jobs, 263,592 operations |
| The same | `--backups`, seed 164241 | Passed: 22 faults, 26 jobs, 240,018 operations |
| 13e44177 | The external recorded load, 300 s each, seeds 770201 to 770203 | All three hold. In the first, one key's search ran out of steps, and was not checked by other means |

None of those rounds drew `kill-beside-dead` or `power-cut`.

Of the 144 external scripts for earlier bugs, 135 held after the first merge. `store-evicting_three_refuses_reads` showed [a regression](bugs/evicting-three-refuses-reads.md), and `stress-mass_start_never_gets_view` was not set up under the load. Both hold on 13e44177.
`known-two_short_rollbacks` reads the file `member`, and holds once it reads `superblock`. Six start this release on data of format 1, which now needs `keyfall migrate`. Of those, `operator-restore_after_old_release_reuses_version` holds with that step added.
The other five have no replacement yet: `known-certificate_says_names_sealed`, `leads-delete_without_lease_ends_old_retention`, `operator-eviction_hangs_during_upgrade`, `operator-resume_admits_old_release` and `power-cut_leaves_clear_catalog_for_good`.

## Before release 0.4.0

The last checks had the code of a4b5b798, without LTO. **They ran all at once, at a load average of 110 to 210 on 32 cores,** which was a mistake: most of them have time limits. None found lost data or a wrong answer.

| Check | First try | The failed ones again, on a quieter machine |
|---|---|---|
| The fault run with copies, seeds 593452 to 593455 | Three passed. In the first, clients of healthy nodes waited 12 s, and 43 requests failed | Passed |
| With 3+3, seeds 423871 to 423874 | Two passed. The first two failed in that way, with 58 and 225 requests | 423872 passed; 423871 is not recorded here |
| The upgrade from 0.3.0 in mid-job, seed 654339 | No error, but waits of 3 s with no fault | Passed |
| The external recorded load, extended for this release: each code, with and without clock faults | All ten held. In one, a search needed 40 times the usual limit of steps | |
| The 281 external scripts for earlier bugs, of which 11 are adapted to new refusals | 273 held, six showed a fault, and two were not set up | Those six and one more held; the last is not recorded here |

Two of the fault run's failures came in the same half minute, in separate clusters with different faults. That points at the machine, but a second try draws other timings, and does not prove it.

Earlier builds of that day:

- The recorded load held in 16 of 24 runs. It found [reads](bugs/step-back-hides-reads.md) and [overlaps](bugs/overlap-under-fast-clocks.md) under fast clocks, a disk that `node resume` skipped, and a tenant's id in the audit. After those fixes it held in six of six.
- The simulation passed 1,380 fresh seeds, and then 2,098 of 2,100. Both failures were [one bug](bugs/returning-node-refuses-its-shard.md).
- Of the external scripts, 278 held on a busy machine. The other three then held twice each.
