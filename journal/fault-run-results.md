# The fault run on db07d58

Commit `db07d58`, the profile-guided release build, fresh seeds, each run once. All 18 rounds, all 5,000 simulation seeds and the run on
separate machines passed. No client got a wrong answer, and no node ended by itself.

## One machine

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

The [simulation](../docs/simulation.md) ran 5,000 seeds from 799215275.

A rolling upgrade of eight nodes from `12d64c1` passed, with two jobs and a SIGKILL in each mix of builds: 60,554 checked operations, and no wait
over 0.1 s. 748 requests could not reach their node or lost their connection; healthy nodes' clients were not counted apart.

## Separate machines

Three key nodes, six storage nodes and a [recorder](../docs/testing.md#on-real-machines), each on a two-core virtual machine, over HTTPS, for 325 s. Every check passed.

| | |
|---|---|
| Power cuts, which drop unsynced writes | 15 of one node, two of a node whose disk was capped at 80 operations a second, one of two storage nodes, two of all nine |
| Other faults | Two pauses, three partitions, and 18 s of delay, loss, reordering and duplication at one node |
| History | 359,210 checked operations, read back at the end. 8,446 requests failed: 8,282 could not reach their node, and 164 lost their connection. 432 waited over 2 s, the longest 8.1 s. Healthy nodes' clients were not counted apart |
| Jobs | 468, counted for each tenant, half of them through `reprotect --all`. They rewrote 7,139,529 copies; the longest took 13.3 s. Each certificate verified and named all nine disks |
| Audit | It verified, and had each revocation, destruction and swept copy |
| Disks | No destroyed version's segment or key file, at the end or as any of 37 restarts found its disk. At the end, no plaintext and none of 596 samples of old ciphertext. The same search found live ciphertext on every storage node |
