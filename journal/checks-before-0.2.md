# Checks before release 0.2

Model-run, with optimised builds without LTO. Other work kept the 32 cores at a load average of 100 to 800, so a rerun "alone" only had no other script beside it.
No check showed lost data or a wrong answer. Two bugs stop service: [one is fixed](bugs/restarted-voter-forgets-abandonment.md), and [one was fixed later](bugs/three-evictions-accepted-while-ranges-move.md).

## External scripts

| Folder | Build | Held at the first try |
|---|---|---|
| Earlier bugs | One from just before 59aa2105. The rewritten scripts ran on 59aa2105 | 145 of 145 |
| The bugs of 8b37ca8 | 59aa2105 | 26 of 33 |
| Earlier bugs | 3c843779 | 139 of 145 |
| The bugs of 8b37ca8 | 3c843779 | 27 of 33 |

| Script | On 59aa2105; then alone | On 3c843779; then alone |
|---|---|---|
| `store-evicting_three_refuses_reads` | Held | **Every read failed**, which is the open bug; held |
| `large-noisy_tenant`, limit 50 ms | 1,442 ms; **164 ms** | 3,998 ms; **868 ms** |
| `large-zones_10_ms_apart`, limit 50 ms | 68 ms; **55 ms** | 221 ms; **78 ms** |
| `large-limping_node_keeps_leading` | "The machine is too busy"; **the same** | The same; **the same** |
| `large-hard_disks`, limit 25 MB/s | 21.1; 27.2 | 13.3; 26.3 |
| `large-hung_catalog_volume` | 60 of 14,115 requests failed; none | 6,513 of 14,050; none |
| `clients-emptied_prefix_lists_slowly` | 30.6 ms against 6.4; 3.5 against 3.1 | Held |
| `assume-tls12_download_is_cut` | Out of time; held | Out of time, and not run again |
| `catalog-full_voter_never_gets_deletes`, `keys-audit_of_wrong_namesake`, `known-refused_deletion_deletes`, `operator-resume_admits_old_release`, `stress-mass_start_never_gets_view` | Held | Not set up in time; held |

On 3c843779, the reruns of the four scripts from `large-noisy_tenant` on ran side by side. Three of them never held, and need an idle machine.

Eight scripts were rewritten, and one added. No expectation or limit changed.

| Script | Change |
|---|---|
| `known-certificate_says_names_sealed`, `leads-delete_without_lease_ends_old_retention`, `operator-restore_after_old_release_reuses_version`, `power-cut_leaves_clear_catalog_for_good` | They run `keyfall migrate` on the data of 021fbf0 |
| `operator-eviction_hangs_during_upgrade`, `operator-upgrade_with_a_voter_down_stops_cluster`, `operator-resume_admits_old_release` | They upgrade node by node from 8b37ca8 |
| `operator-resume_admits_unmigrated_release`, new | The evicted node stays on 021fbf0 while the members migrate |
| `known-two_short_rollbacks` | It reads `superblock` in place of `member` |

## The fault run

On 59aa2105, at 600 requests a second, each round with a fresh seed. **16 of 18 passed.** The other two failed on checks that were wrong.

| Run | Seed | Faults | Jobs | Checked operations |
|---|---|---|---|---|
| `--disks 3` | 124814 | 13 | 7 | 115,646 |
| `--nodes 9 --zones 3` | 850264 | 8 | 8 | 115,757 |
| Every family | 630115 | 11 | 12 | 144,590 |
| `--backups` | 636986 | 13 | 14 | 179,216 |
| `--upgrade`: **failed** | 776283 | 38 | 29 | 362,411 |
| `--families failures` | 885665 | 23 | 17 | 153,997 |
| `--families slips` | 962614 | 18 | 16 | 150,549 |
| `--families sickness` | 709460 | 6 | 17 | 158,782 |
| `--families outages --nodes 9 --zones 3` | 720126 | 5 | 11 | 154,785 |
| `--single` | 352137 | 32 | 14 | 154,284 |
| `--large-objects --reprotect-all` | 725871 | 4 | 5 | 174,034 |
| `--disks 2 --nodes 9 --zones 3 --backups` | 407554 | 7 | 8 | 191,420 |
| `--nodes 7 --faults stale-trio,stale-pair,one-way,partition --hot-range`: **failed** | 535248 | 39 | 15 | 181,326 |
| `--disks 3 --overlap minority --families failures --key-learners 2 --key-nodes 5` | 770204 | 50 | 10 | 135,508 |
| `--overlap minority --families failures` | 753490 | 36 | 13 | 147,263 |
| `--disks 2 --families slips --backups` | 927986 | 8 | 12 | 166,145 |
| `--disks 3 --families sickness,outages` | 324534 | 6 | 14 | 162,221 |
| `--disks 2 --faults stop,reboot,drain,evict,grow,silence,power-cut,kill-beside-dead,replace` | 848364 | 34 | 10 | 139,868 |

- **Seed 776283, `BadEvidence`.** The check wanted every job's list of exposed objects, but 8b37ca8 keeps only a tenant's newest. A list may now be missing only if the tenant's next job began before the format rose. The seed then passed, with one minute of faults after the upgrade in place of three.
- **Seed 535248, `BadAccessLog`.** One DELETE without an answer seemed never to have been sent. The check let a record with no operation take any request for its name, though another record needed that one. Records with an operation now choose first. This cause was found by reading, and the round was not run again.

On 3c843779, `--upgrade` passed with seed 656133, and `--disks 3 --families slips,failures` with seed 636408.

## The simulation

A seed takes about four seconds of a core, so 20,000 need 23 core-hours. Seeds 12,000,000 to 12,010,499 ran on 59aa2105. **Ten of the 10,500 failed.**

| Seeds | What happened | What was done |
|---|---|---|
| 12002080, 12005444 | Control never got a leader after an abandonment | [Fixed](bugs/restarted-voter-forgets-abandonment.md) |
| 12001276, 12003335, 12004948, 12006059; and 12005353, 12005494, 12006589 | A job never ended beside a bad link of one disk alone. That cannot happen, since a node's disks share its connections. The last three were judged only by their cluster and defect | Bad links now affect whole nodes. `a_job_ends_beside_a_dead_disk_and_a_node_of_several_that_half_works` runs each defect |
| 12001601 | A "sound" node was marked as sick. It had lagged for 33 s, and got the mark before the check began | The check first demands that every mark clears |

Seeds 12,900,000 to 12,900,399 passed with those changes. The failed seeds were not run again, since a change of the code changes what they draw.

Two of the 64 seeds in the tests failed after later changes. Seed 45 was another bad link of one disk.
Seed 0 said that a repair of the audit had dropped four entries, but all four key nodes had all of them. The only voter that the repair had checked was evicted meanwhile, so the check looked on no disk.
It now looks for such a voter's entries on those that remain.

## On the final code

The product is that of fb3db349, and the tools are those of 4387cbbb. The load average was 300 to 500.

Of the scripts for earlier bugs, all 145 held. Of those for the bugs of 8b37ca8, 28 of 33 held. The rest missed limits of time:

| Script | First run | Alone, on the same busy machine |
|---|---|---|
| `large-hard_disks` | 16.0 MB/s | 28.0, which holds |
| `large-noisy_tenant` | 2,294 ms | **1,343 ms** |
| `large-zones_10_ms_apart` | 209 ms | **70 ms** |
| `large-limping_node_keeps_leading` | "The machine is too busy" | **The same** |
| `assume-tls12_download_is_cut` | Out of time | Stopped early, to free the machine |

Once the load average had fallen to about 15, the other three `large-` scripts ran once more, and held. The quiet tenant's p99 was 37 ms. With zones 10 ms apart, p99 during the job was 27 ms for reads and 45 for writes. Beside the limping node, p99 stayed at 5 ms.

**Nine of ten rounds of the fault run passed.** In the other, one revocation took 6.28 s, against a limit of 6.
Control's leader was killed twice during that revocation, and then a key voter was frozen. No client of a healthy node had an error. A second run of that seed passed, with at most 4.3 s, but its faults fell differently.

| Run | Seed | Faults | Jobs | Checked operations |
|---|---|---|---|---|
| Every family | 991340 | 14 | 17 | 157,492 |
| `--disks 3` | 823401 | 9 | 13 | 144,958 |
| `--nodes 9 --zones 3` | 858327 | 14 | 16 | 174,581 |
| `--backups` | 18491 | 12 | 16 | 173,526 |
| `--families slips` | 381108 | 17 | 17 | 114,078 |
| `--families sickness` | 904110 | 7 | 18 | 155,111 |
| `--families failures` | 268570 | 26 | 20 | 139,558 |
| `--upgrade` | 114279 | 48 | 43 | 360,718 |
| `--families outages --nodes 9 --zones 3` | 833800 | 4 | 10 | 140,489 |
| `--single`: **failed** | 568088 | 42 | 25 | 161,739 |

The simulation's seeds 12,010,500 to 12,012,999 all passed. So 13,000 of the 20,000 that were wanted have run, and 2,500 of them on the final code.

## The independent record

A checker that shares no code with the product recorded clients' requests under up to six faults at once, and compared certificates with the disks. Its disks were in memory, so it did not cover lost unsynced writes. Nor did it cover clocks, backups, upgrades, access control or p99.

| Build | Clusters of 45 nodes | Requests | Certificates | Found |
|---|---|---|---|---|
| 59aa2105 | 14 | About 475,000 | 263 | Two ways for a hung disk to stall a job in silence, and a `node resume` that skipped a disk. All are fixed. Four objects timed out in the read-back at a load of 600, and were never confirmed |
| fb3db349 | 8 | 104,098 | 70 | Nothing. All 14,796 objects read back. The checker's test of itself crashed, so the run ended as undecided, and its other planted faults were tried by hand |

## After the later fixes

A second checker was written from the manual alone, for clusters of up to 12 storage nodes with little data. It caught all 23 faults that were planted in a record.

| Build | Requests | Certificates | Found |
|---|---|---|---|
| a2dedd86 | 1,207,737 | 1,410 | A 403 for a new access key, and an evicted node that filled the audit. Both are fixed |
| 8d5334d7 | 260,753 | 272 | Two of 32 runs **failed** on the new 503 for a late retention; see [below](loosened-checks.md#the-second-checkers-test-of-locks) |
| 7fb1d5f4 | 264,328 | 282 | The same two runs failed. One more counted such a 503, just after a date, as a disruption. The checker caught only 22 of its 23 planted faults |

Seven rounds of the fault run passed, one of them on 7fb1d5f4. They include `--upgrade` and `--single`.

Seeds 12,013,500 to 12,014,299 passed on a build between those. Of the next 1,500, two failed on 8d5334d7. [One is fixed](bugs/read-calls-unread-copy-lost.md), and [the other](bugs/cut-link-beside-dead-disk.md) is the only one that fails on 7fb1d5f4.

CI failed three tests once, beside several builds: `the_voters_together_count_each_read_under_a_revoked_key_once`, `rates_hold_across_gateways_and_within_one_body` and `test_a_voters_memory_grows_in_step_with_key_versions`. They passed unchanged in the next three runs.
