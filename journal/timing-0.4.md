# Timing what 0.4 adds

**Question.** Does any feature of this release cost far more than its input explains, or more than in 0.3.0?

These are runs of `bench/commands` at 25839a7d and at 0.3.0, built without LTO, on one ext4 disk. **The load was 150 to 390 on 32 cores,** so elapsed times say little,
and even CPU time moves by a factor of two. It includes what the nodes spend at rest, which is about 0.15 s a second. The builds of one turn ran side by side, and slashes separate turns.

## The worst gap: a job for thousands of tenants

`reprotect --all` took 3.7 s and 6.7 s of CPU for 3,000 empty tenants. For 8,000 with two objects of 1 kB each, it took 298 s and 817 s of CPU.
Half a minute in, every storage node [said that its disk might hang](bugs/mass-job-passes-for-hung-disk.md). The script's earlier rows for many tenants used empty ones, whose sweeps never queue.

A profile of the storage nodes showed timers, polls and counts of segments at the top. Three things grew with the square of the tenants:

- Each waiting sweep woke for every new view, and each job's end makes one. It now wakes only for a change of its own tenant.
- Each counted its copies four times a second. A node's sweeps now count 500 times a second in all.
- Each sweep's end had the node look at all the others, up to 40 times a second. It now pauses 0.1 ms for each.

Up to 125 jobs, the pauses are as before. The three changes were timed only together, with 4,000 tenants and four storage nodes, on four cores.

| | The job's CPU, s | Elapsed, s | Reports of a hung disk | The dry run's CPU, s |
|---|---|---|---|---|
| 0.3.0 | 228 / 269 / failed | 107 / 221 / failed | 3 / 4 | 25 / 23 / 24 |
| Before | 300 / 328 / 257 | 208 / 274 / 111 | 4 / 4 / 4 | 16 / 16 / 12 |
| After | 226 / 201 / 217 | 176 / 182 / 105 | 0 / 0 / 0 | 16 / 15 / 12 |

In 0.3.0's third turn the command ended at once, since a key node had no lease.

**The job still costs about 54 ms of CPU a tenant,** against about half of that with 1,000 tenants. Key nodes take over a third of it. No function has a tenth of a profile.
The ones at the top suggest work that each batch of ended jobs does for all tenants: storage nodes store the whole view and list all segments, and key nodes list their files and go through the roster. That was left.

Not chosen: to count no copies until a sweep has its turn. A job that shrinks while it waits would then stay in the lane of large runs.

## Commands and the status page, with many tenants

This is `bench/commands tenants`, in ms of the nodes' CPU. Rows with a path make 20 requests, before and after the job. The last three columns are one run from before the fix,
in which the rows after `key rekey --all` ran beside its job. An empty cell is a command that 0.3.0 lacks.

| | 1,000 tenants: 0.3.0 | After the fix | One tenant | 8,000 | Elapsed for those, ms |
|---|---|---|---|---|---|
| tenant create, N | 1450 / 3460 / 4150 | 1300 / 2510 / 3070 | 90 | 6660 | 3941 |
| a bucket and two objects each | 11910 / 20600 / 10510 | 10980 / 17250 / 10250 | 50 | 71400 | 37500 |
| nothing, for 3 s | 470 / 520 / 440 | 450 / 590 / 480 | 430 | 440 | 3018 |
| before: 20 /status | 140 / 60 / 40 | 150 / 90 / 70 | 40 | 300 | 530 |
| before: 20 /tenants | 160 / 60 / 80 | 110 / 120 / 40 | 40 | 370 | 535 |
| before: 20 /nodes | 90 / 70 / 100 | 170 / 110 / 70 | 80 | 120 | 222 |
| before: 20 /tenants/acme | 60 / 60 / 40 | 90 / 100 / 50 | 80 | 50 | 152 |
| before: 20 /tenants/acme/keys | 60 / 60 / 40 | 80 / 50 / 10 | 30 | 30 | 124 |
| before: 20 /tenants/acme/timeline | 90 / 50 / 0 | 20 / 50 / 30 | 30 | 40 | 82 |
| before: 20 /certificates?tenant=acme | 40 / 30 / 10 | 90 / 50 / 30 | 10 | 30 | 120 |
| before: 20 /certificates | 80 / 40 / 30 | 70 / 50 / 20 | 40 | 40 | 120 |
| before: 20 /audit/newest?tenant=acme | 210 / 150 / 80 | 190 / 170 / 130 | 40 | 550 | 748 |
| before: 20 /metrics | 90 / 60 / 40 | 160 / 80 / 70 | 30 | 310 | 467 |
| before: status | 10 / 20 / 0 | 30 / 40 / 20 | 10 | 70 | 94 |
| tenant list | 40 / 30 / 30 | 30 / 30 / 40 | 10 | 60 | 108 |
| tenant usage, N tenants | 22560 / 30450 / 18290 | 2620 / 3690 / 2530 | 50 | 24230 | 14867 |
| tenant usage --since |  | 5530 / 6530 / 4130 | 50 | 35850 | 22410 |
| key list, N tenants | 20 / 60 / 30 | 70 / 30 / 50 | 40 | 150 | 887 |
| reprotect --all --dry-run | 4270 / 4330 / 3690 | 3920 / 3820 / 2870 | 40 | 27520 | 25380 |
| reprotect --all | 28970 / 30670 / 25630 | 30000 / 28780 / 29040 | 370 | 817410 | 297548 |
| after: 20 /status | 40 / 90 / 60 | 150 / 130 / 90 | 20 | 590 | 805 |
| after: 20 /tenants | 160 / 160 / 90 | 120 / 100 / 70 | 20 | 630 | 808 |
| after: 20 /nodes | 110 / 140 / 50 | 80 / 60 / 80 | 60 | 140 | 222 |
| after: 20 /tenants/acme | 60 / 60 / 30 | 40 / 30 / 20 | 20 | 20 | 89 |
| after: 20 /tenants/acme/keys | 40 / 80 / 50 | 10 / 90 / 40 | 30 | 60 | 122 |
| after: 20 /tenants/acme/timeline | 70 / 120 / 80 | 50 / 40 / 60 | 10 | 40 | 72 |
| after: 20 /certificates?tenant=acme | 80 / 100 / 30 | 60 / 40 / 30 | 70 | 40 | 157 |
| after: 20 /certificates | 140 / 140 / 100 | 80 / 90 / 70 | 20 | 590 | 798 |
| after: 20 /audit/newest?tenant=acme | 270 / 230 / 140 | 150 / 200 / 190 | 40 | 1180 | 1543 |
| after: 20 /metrics | 70 / 110 / 40 | 100 / 90 / 130 | 30 | 1240 | 1060 |
| after: status | 50 / 40 / 20 | 30 / 50 / 0 | 20 | 50 | 121 |
| pki attest, N certificates | 3490 / 3090 / 2310 | 2710 / 3430 / 2670 | 30 | 29880 | 23287 |
| access-key at-risk |  | 110 / 120 / 160 | 120 | 140 | 781 |
| access-key rotate --all |  | 430 / 460 / 420 | 30 | 8490 | 4610 |
| access-key successors --all |  | 110 / 110 / 140 | 40 | 680 | 584 |
| access-key overlaps |  | 20 / 40 / 30 | 20 | 100 | 145 |
| tenant suspend, N by name |  | 140 / 130 / 120 | 60 | 850 | 616 |
| tenant resume --all |  | 150 / 200 / 150 | 60 | 880 | 649 |
| tenant max-retention |  | 90 / 100 / 90 | 60 | 310 | 224 |
| key rekey --all |  | 24630 / 27470 / 22960 | 230 | Stopped by hand | |
| key rekey --all --older-than |  | 190 / 190 / 130 | 50 | 30960 | 16923 |
| nothing, for 3 s, with that order | 420 / 360 / 390 | 420 / 430 / 460 | 320 | 7100 | 3019 |
| incident open, a storage node |  | 710 / 1100 / 1720 | 430 | 47150 | 19776 |
| incident show |  | 270 / 380 / 70 | 10 | 1490 | 417 |

`tenant usage`, the dry run and `pki attest` cost 2 to 4 ms a tenant, at 8,000 as at 1,000. `tenant usage --since` costs about 5 for each that was active in an open hour.
`access-key rotate --all` took 0.4 ms a tenant at 1,000, 0.6 at 3,000 and 1.1 at 8,000. That was not looked into.

## Objects, clients, forms and the PROXY protocol

This is `MANY=300 NODES=9 bench/commands sizes clients stored forms proxy`. A row of sizes moves 30 MB, one request at a time, or one object of 300 MB. 3+3 codes chunks from 262,144 bytes on, and 4+2 from 131,072.

- With copies, no row is slower than 0.3.0's beyond the spread of the turns, and there is no cliff at either threshold.
- By the medians, a coded GET takes the nodes up to 2.5 times the CPU of one from copies. It asks four or five nodes instead of one. A coded PUT takes up to a third more. Neither was profiled.
- A range of 4 kB costs as much as its whole chunk, under every code and in 0.3.0 too.
- A form costs what a PUT does, even if its lines look like boundaries. A PROXY header costs nothing that shows. In the last turn, both small PUTs and small forms took four times as long in all three clusters at once.

| The nodes' CPU, ms | 0.3.0 | Copies | 3+3 | 4+2 |
|---|---|---|---|---|
| PUT, 130001 bytes | 4150 / 3850 / 3020 | 3320 / 3130 / 2940 | 3020 / 3090 / 2730 | 3210 / 3750 / 3010 |
| GET, 130001 bytes | 1410 / 1240 / 1470 | 1130 / 1120 / 610 | 910 / 1070 / 860 | 880 / 1140 / 890 |
| copy, 130001 bytes | 3480 / 3500 / 3740 | 2360 / 3900 / 2640 | 2370 / 4020 / 2400 | 2130 / 4560 / 2410 |
| GET 4 kB of each copy, 130001 bytes | 860 / 1690 / 1060 | 790 / 750 / 720 | 790 / 910 / 820 | 710 / 870 / 810 |
| PUT, 261001 bytes | 1470 / 1800 / 1490 | 1370 / 1180 / 1290 | 1400 / 1360 / 1450 | 1400 / 1570 / 1700 |
| GET, 261001 bytes | 480 / 500 / 600 | 370 / 290 / 410 | 580 / 410 / 540 | 950 / 720 / 820 |
| copy, 261001 bytes | 1560 / 1510 / 1560 | 1320 / 1290 / 1300 | 1560 / 1390 / 1220 | 1700 / 1610 / 1620 |
| GET 4 kB of each copy, 261001 bytes | 490 / 490 / 740 | 560 / 380 / 430 | 490 / 510 / 570 | 800 / 660 / 840 |
| PUT, 263001 bytes | 1640 / 1430 / 1550 | 1420 / 1310 / 1270 | 1690 / 1470 / 1540 | 2130 / 1470 / 1660 |
| GET, 263001 bytes | 640 / 340 / 710 | 630 / 370 / 470 | 1450 / 650 / 890 | 920 / 690 / 960 |
| copy, 263001 bytes | 2180 / 1320 / 1720 | 2100 / 1350 / 1150 | 2230 / 1490 / 1840 | 2210 / 1430 / 1440 |
| GET 4 kB of each copy, 263001 bytes | 590 / 450 / 700 | 510 / 450 / 580 | 850 / 640 / 590 | 1030 / 690 / 710 |
| PUT, 1048577 bytes | 670 / 570 / 900 | 630 / 650 / 690 | 660 / 730 / 750 | 530 / 940 / 660 |
| GET, 1048577 bytes | 450 / 210 / 310 | 420 / 230 / 180 | 360 / 540 / 290 | 210 / 330 / 290 |
| copy, 1048577 bytes | 880 / 600 / 710 | 730 / 930 / 580 | 630 / 840 / 650 | 530 / 650 / 760 |
| GET 4 kB of each copy, 1048577 bytes | 180 / 240 / 340 | 230 / 220 / 180 | 210 / 290 / 280 | 290 / 310 / 400 |
| PUT, 7654321 bytes | 460 / 380 / 360 | 370 / 350 / 350 | 320 / 380 / 450 | 400 / 310 / 340 |
| GET, 7654321 bytes | 230 / 150 / 130 | 120 / 150 / 210 | 280 / 190 / 360 | 170 / 160 / 210 |
| copy, 7654321 bytes | 310 / 470 / 390 | 380 / 320 / 300 | 440 / 390 / 420 | 410 / 370 / 450 |
| GET 4 kB of each copy, 7654321 bytes | 20 / 210 / 60 | 40 / 20 / 30 | 120 / 40 / 60 | 40 / 160 / 120 |
| aws s3 cp up, N/5 MB | 2280 / 2110 / 1670 | 1870 / 1360 / 1390 | 2130 / 2330 / 1610 | 1740 / 2600 / 1670 |
| aws s3 cp within | 1750 / 2470 / 1780 | 2380 / 1710 / 1610 | 1690 / 2720 / 1980 | 1860 / 2670 / 1720 |
| aws s3 cp down | 1110 / 1850 / 1170 | 1120 / 1550 / 1170 | 1040 / 2760 / 1670 | 1460 / 1260 / 1170 |
| boto3, N random ranges of 4 kB | 3760 / 4770 / 4790 | 3430 / 5240 / 4120 | 6920 / 5010 / 5530 | 4590 / 4090 / 4380 |
| rclone copy up, in files of 300 kB | 2600 / 3390 / 2960 | 2910 / 2810 / 2310 | 3160 / 2690 / 2760 | 4040 / 2220 / 2830 |
| rclone check --download | 850 / 860 / 770 | 980 / 680 / 590 | 1910 / 1140 / 1240 | 1540 / 1610 / 1610 |
| rclone delete | 820 / 590 / 470 | 500 / 450 / 560 | 680 / 620 / 480 | 1170 / 510 / 790 |
| import, 2N objects of 270 kB | 8090 / 6620 / 7780 | 5950 / 8480 / 8290 | 7190 / 8090 / 6850 | 8960 / 5970 / 10890 |
| import --verify --final | 4450 / 7390 / 4460 | 5130 / 4430 / 4510 | 4730 / 7070 / 7470 | 6570 / 6850 / 6490 |
| key list | 110 / 110 / 160 | 90 / 70 / 160 | 140 / 110 / 90 | 150 / 90 / 150 |
| inspect | 120 / 20 / 150 | 90 / 70 / 80 | 110 / 40 / 130 | 110 / 80 / 80 |
| reprotect --dry-run | 430 / 110 / 180 | 150 / 90 / 190 | 210 / 150 / 300 | 240 / 150 / 170 |
| reprotect | 5900 / 6620 / 8760 | 6320 / 6140 / 8380 | 4940 / 6100 / 6800 | 5260 / 5700 / 5140 |
| exposure | 240 / 300 / 250 | 140 / 90 / 220 | 180 / 170 / 180 | 170 / 70 / 160 |
| key rekey |  | 4680 / 5670 / 5740 | 3190 / 3640 / 4460 | 2840 / 3180 / 3530 |
| 20 scrapes of a storage node | 40 / 140 / 130 | 110 / 50 / 40 | 110 / 30 / 40 | 70 / 30 / 140 |
| N PUTs of 3 kB |  | 4400 / 4280 / 11930 | 3420 / 4230 / 12900 | 3480 / 4370 / 12880 |
| N forms of 3 kB |  | 6340 / 3500 / 12980 | 2700 / 3440 / 13680 | 2650 / 3480 / 13750 |
| a PUT of N/5 MB |  | 590 / 550 / 1170 | 590 / 860 / 1210 | 500 / 780 / 1550 |
| a form of N/5 MB |  | 670 / 610 / 1100 | 610 / 910 / 1360 | 550 / 1080 / 1270 |
| a form whose lines look like boundaries |  | 710 / 880 / 890 | 710 / 710 / 1240 | 760 / 710 / 1290 |
| N connections, with a GET each |  | 670 / 810 / 1070 | 610 / 910 / 1240 | 570 / 850 / 590 |
| the same, with PROXY headers |  | 480 / 910 / 810 | 580 / 770 / 1080 | 450 / 630 / 750 |
| PUT, 300000007 bytes | 3330 / 3240 / 4210 | 2600 / 2770 / 3060 | 5850 / 3170 / 3660 | 3280 / 3110 / 3530 |
| GET, 300000007 bytes | 1210 / 1170 / 1540 | 1060 / 930 / 1590 | 3120 / 1500 / 2630 | 2490 / 2230 / 1600 |
| copy, 300000007 bytes | 4770 / 4330 / 5520 | 3960 / 3580 / 4400 | 5060 / 5100 / 4640 | 6760 / 5620 / 4810 |
| GET 4 kB of each copy, 300000007 bytes | 140 / 20 / 70 | 30 / 50 / 50 | 60 / 70 / 70 | 70 / 40 / 120 |

| Elapsed, ms | 0.3.0 | Copies | 3+3 | 4+2 |
|---|---|---|---|---|
| PUT, 130001 bytes | 9416 / 10378 / 4151 | 8169 / 5888 / 5038 | 6562 / 6561 / 4066 | 6792 / 9335 / 4993 |
| GET, 130001 bytes | 3746 / 3253 / 4111 | 3094 / 3004 / 1140 | 2233 / 2546 / 2107 | 2110 / 2767 / 2185 |
| copy, 130001 bytes | 5950 / 6951 / 6226 | 3506 / 9022 / 4254 | 3192 / 8676 / 3844 | 2949 / 10471 / 3941 |
| GET 4 kB of each copy, 130001 bytes | 1733 / 5412 / 2162 | 1638 / 1041 / 1731 | 1436 / 1523 / 1943 | 1353 / 1515 / 2020 |
| PUT, 261001 bytes | 2000 / 3239 / 2105 | 1757 / 1733 / 2155 | 1751 / 1777 / 2424 | 1742 / 1926 / 2794 |
| GET, 261001 bytes | 777 / 716 / 1316 | 540 / 569 / 757 | 1225 / 687 / 1408 | 1668 / 1024 / 1680 |
| copy, 261001 bytes | 1869 / 2022 / 2231 | 1618 / 1556 / 2053 | 2140 / 1647 / 1692 | 2476 / 1800 / 2324 |
| GET 4 kB of each copy, 261001 bytes | 998 / 943 / 1577 | 1129 / 552 / 861 | 899 / 762 / 1231 | 1238 / 959 / 1644 |
| PUT, 263001 bytes | 2248 / 1714 / 2355 | 1931 / 1792 / 2038 | 2320 / 1788 / 2204 | 4863 / 1738 / 2348 |
| GET, 263001 bytes | 1222 / 684 / 1412 | 1482 / 709 / 1136 | 4129 / 909 / 1837 | 1710 / 937 / 1781 |
| copy, 263001 bytes | 4952 / 1570 / 2798 | 5031 / 1413 / 1797 | 3955 / 1532 / 2643 | 4901 / 1613 / 2009 |
| GET 4 kB of each copy, 263001 bytes | 1242 / 723 / 1804 | 982 / 836 / 1392 | 1977 / 1023 / 1062 | 2592 / 1102 / 1472 |
| PUT, 1048577 bytes | 909 / 652 / 1555 | 938 / 910 / 1002 | 1273 / 965 / 1071 | 664 / 3318 / 937 |
| GET, 1048577 bytes | 1505 / 321 / 545 | 1257 / 379 / 275 | 780 / 1422 / 455 | 243 / 555 / 528 |
| copy, 1048577 bytes | 2131 / 710 / 1084 | 1639 / 3260 / 908 | 987 / 2209 / 819 | 670 / 1022 / 1408 |
| GET 4 kB of each copy, 1048577 bytes | 442 / 443 / 549 | 542 / 312 / 399 | 251 / 472 / 588 | 532 / 463 / 822 |
| PUT, 7654321 bytes | 799 / 472 / 540 | 639 / 392 / 515 | 396 / 433 / 599 | 594 / 325 / 375 |
| GET, 7654321 bytes | 559 / 181 / 187 | 332 / 184 / 350 | 427 / 261 / 650 | 273 / 168 / 331 |
| copy, 7654321 bytes | 337 / 1016 / 531 | 603 / 342 / 443 | 620 / 447 / 432 | 503 / 411 / 673 |
| GET 4 kB of each copy, 7654321 bytes | 46 / 1435 / 72 | 81 / 55 / 66 | 72 / 55 / 117 | 87 / 336 / 242 |
| aws s3 cp up, N/5 MB | 7332 / 6679 / 4250 | 5900 / 3133 / 5121 | 6001 / 7552 / 5414 | 5121 / 8641 / 3707 |
| aws s3 cp within | 5253 / 7217 / 4363 | 7113 / 4884 / 4669 | 3908 / 7521 / 5234 | 4520 / 8263 / 4511 |
| aws s3 cp down | 4490 / 7221 / 4508 | 4307 / 6174 / 4859 | 3012 / 9142 / 5936 | 4907 / 4344 / 3830 |
| boto3, N random ranges of 4 kB | 12623 / 15396 / 16255 | 11000 / 20690 / 14709 | 23164 / 14816 / 16661 | 12945 / 12168 / 12784 |
| rclone copy up, in files of 300 kB | 3574 / 7092 / 5372 | 4864 / 5493 / 3698 | 5753 / 4899 / 4409 | 9368 / 2751 / 5096 |
| rclone check --download | 1721 / 1812 / 1942 | 2196 / 1486 / 1328 | 5552 / 2019 / 2802 | 2399 / 3740 / 3692 |
| rclone delete | 1879 / 827 / 695 | 790 / 855 / 1166 | 1606 / 932 / 1000 | 3932 / 790 / 2099 |
| import, 2N objects of 270 kB | 12497 / 8278 / 11699 | 8213 / 14755 / 15142 | 11366 / 10371 / 8596 | 16050 / 6376 / 21264 |
| import --verify --final | 8120 / 15589 / 7451 | 9971 / 9062 / 9034 | 4829 / 12851 / 14416 | 11347 / 12204 / 9821 |
| key list | 248 / 194 / 136 | 187 / 99 / 263 | 199 / 213 / 104 | 170 / 112 / 126 |
| inspect | 199 / 67 / 340 | 343 / 209 / 165 | 250 / 99 / 293 | 279 / 174 / 219 |
| reprotect --dry-run | 1213 / 193 / 491 | 240 / 169 / 507 | 732 / 171 / 635 | 562 / 276 / 358 |
| reprotect | 8607 / 11621 / 19849 | 11216 / 8937 / 19728 | 7129 / 9520 / 14000 | 10391 / 9747 / 6913 |
| exposure | 731 / 845 / 651 | 392 / 193 / 486 | 243 / 241 / 339 | 315 / 186 / 289 |
| key rekey |  | 7907 / 11253 / 12077 | 3367 / 4558 / 9663 | 3409 / 4845 / 6027 |
| 20 scrapes of a storage node | 92 / 201 / 312 | 265 / 101 / 48 | 236 / 70 / 42 | 119 / 80 / 268 |
| N PUTs of 3 kB |  | 11897 / 10637 / 46286 | 6413 / 9207 / 46568 | 6816 / 9951 / 45343 |
| N forms of 3 kB |  | 19928 / 8345 / 47066 | 4190 / 7257 / 46707 | 4172 / 7781 / 46259 |
| a PUT of N/5 MB |  | 622 / 488 / 2820 | 502 / 1376 / 2498 | 379 / 1160 / 3965 |
| a form of N/5 MB |  | 814 / 720 / 2719 | 526 / 1618 / 3353 | 569 / 2888 / 2651 |
| a form whose lines look like boundaries |  | 962 / 1917 / 1895 | 1070 / 798 / 2719 | 1105 / 894 / 3240 |
| N connections, with a GET each |  | 1367 / 1922 / 2497 | 1023 / 1993 / 2631 | 863 / 2005 / 980 |
| the same, with PROXY headers |  | 968 / 2060 / 1784 | 958 / 1512 / 2444 | 661 / 1241 / 1827 |
| PUT, 300000007 bytes | 4374 / 4181 / 8154 | 2896 / 4328 / 5354 | 14553 / 4953 / 6454 | 4514 / 4681 / 7592 |
| GET, 300000007 bytes | 2308 / 1935 / 3046 | 1810 / 1434 / 3216 | 6752 / 1967 / 5035 | 4662 / 4224 / 1840 |
| copy, 300000007 bytes | 9397 / 6038 / 11743 | 5722 / 5795 / 8771 | 5724 / 8259 / 6406 | 14053 / 10091 / 6446 |
| GET 4 kB of each copy, 300000007 bytes | 486 / 51 / 61 | 103 / 57 / 84 | 86 / 66 / 140 | 104 / 99 / 140 |

## Imports and migration

This is one turn of `MANY=300 OBJECTS=50000 bench/commands imports`, so its first rows copy 5,000 objects of 1 KiB.

| ms | 0.3.0: elapsed | The nodes' CPU | After the fix: elapsed | The nodes' CPU |
|---|---|---|---|---|
| import, M/10 objects | 17481 | 17020 | 6046 | 9150 |
| import, nothing new | 14043 | 9590 | 8581 | 5540 |
| import --verify | 8777 | 8150 | 11199 | 6670 |
| import, N versions of one key | 8056 | 3370 | 5856 | 3090 |
| import, one object of N/10 MB | 537 | 450 | 655 | 470 |
| import, N buckets | 7637 | 9240 | 10850 | 8200 |

`migrate` took 0.05, 0.24 and 0.13 s for the tests' clusters of formats 3, 4 and 5. It rewrites no segment or catalog, so no larger input was tried.

Not timed: the page's drawing in a browser, HAProxy itself, and `incident open` for a key node or a backup.

## The release against 0.3.0

`bench/everyday` ran on 32 quiet cores, by turns, with 16 codegen units and no LTO for both. The new build has the code of a4b5b798. No request failed, and no answer was wrong.

| Three runs each, in order | 0.3.0 | 0.4.0 | Medians |
|---|---|---|---|
| Fixed rate: p99, ms | 7.7 / 7.8 / 8.4 | 8.1 / 6.5 / 7.4 | 5% better |
| Its CPU, us | 1,427 / 1,410 / 1,321 | 1,438 / 1,321 / 1,387 | 2% less |
| GET 4 KiB, a second | 28,313 / 30,197 / 29,798 | 30,875 / 33,706 / 30,256 | 4% more |
| Its CPU | 348 / 328 / 331 | 322 / 295 / 328 | 3% less |
| PUT 4 KiB | 7,542 / 8,957 / 7,509 | 8,013 / 8,939 / 8,196 | 9% more |
| Its CPU | 1,459 / 1,242 / 1,485 | 1,357 / 1,240 / 1,344 | 8% less |
| Mixed sizes | 5,918 / 7,828 / 6,636 | 7,133 / 7,638 / 7,061 | 7% more |
| Their CPU | 1,618 / 1,277 / 1,476 | 1,347 / 1,288 / 1,381 | 9% less |
| Revoke, ms | 87 / 73 / 70 | 75 / 61 / 63 | 14% shorter |
| The job on 9 GB, s | 20.7 / 22.5 / 28.4 | 20.8 / 20.0 / 20.0 | 11% shorter |
| Worst read p99 during it, ms | 68 / 47 / 117 | 16 / 52 / 50 | 26% better |
| Worst write p99 | 98 / 74 / 377 | 76 / 72 / 70 | 27% better |

No median is worse, but few gains are larger than the spread of 0.3.0's runs.
