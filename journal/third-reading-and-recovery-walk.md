# Raft, control and the keys read again, and every recovery procedure walked

**Problem.** The fixes from the first readings had never been read, two recovery procedures had never been tried, and several
tests had been changed by the authors of the code that they test. A model that wrote no product code did all three.

## The manual, to the letter

Each procedure ran on its own cluster of real processes, made with `init`, `node token`, `join` and `server`, with TLS and boto3.
Then every object was read back, more were written, a job ran, and all were read again. The first walk was at 1148666, and the second at 8a30f2e.

These worked both times: an eviction and the node's return; a drain; a new disk; an object with no good copy; two disks of one group;
missing mounts; rebuilding ranges on three nodes and on five; `skip-recovery`; a lost root key on one voter and on all; restoring keys;
restoring every voter from a current backup, an old one, and one from before groups moved; replacing a voter; a new CA; admin tokens;
repairing and archiving the audit; a cancelled destruction.

| At 1148666 | At 8a30f2e |
|---|---|
| Two voters of three lose their disks. No procedure kept the third's keys, since a backup needed a leader | `backup create --offline` |
| A node gets a new host. No command made its certificate, so S3 failed there for good | `node move` |
| Voters have moved. A new node, or one with a new disk, knew only their old addresses and never started | The same, and a delivery |
| A backup from before a voter was replaced gave no leader | `skip-recovery` founds control alone |
| A backup with a damaged key file was restored with exit code 0 | Exits 1, and names the key |
| Ranges waited for a crashed storage node, and `status` showed no problem | It names `skip-recovery` |
| A group had lost all three disks, and nothing named `node resume` | `status` does |
| A rebuild named its spans wrongly, as "from the first to the last" | It names the tenants |

A third walk of six procedures, at 3a2002f, found that a voter which had joined after the restored backup started only if it asked in the moment between control's
founding and its first view. Later it was refused, and waited for good. It was mended in 607eec2. At 3383ef1 all 30 walks pass, that one too. No test in the tree has this order of events.

Losing three disks of seven, which is beyond the promises, cost what the manual says: 9 objects of 300 had no copy left. When the disks went
just after a burst of writes, the rebuild lost 47 of those 100, since the two voters that no quorum needs get the log late. Three seconds later it lost none.

## The reading

`base/raft`, `keynode/keys`, `keynode/audit` and `cluster/member` were read whole at 8ec4720, without their tests and models. So were control's state and driver,
and of its reports those on nodes and certificates. Its planner was not read.

| Steps | Got | Shown by | Mended in |
|---|---|---|---|
| A node is cut off, a key is revoked, and the node's replacement starts during the wait | The revocation returned while the old process had a lease and no fence | A test of control on Raft | 16c6b48 |
| A tenant is deleted, its name is taken again, and the request is repeated with its idempotency key | **The new tenant was deleted, and its key destroyed** | Real processes | d62b00e |
| A node settles on a stand-in directory, and has its own disk again when all nodes restart | Neither control nor a range of three voters ever had a leader again | Real processes; now the fault run's `late-mount` | 1d02e4e |
| The release of format 2 is started on a key node of format 3 | It wrote to control's log before it was refused | The fault run's upgrade from format 2 | 5ab8f7c |
| An order to rebuild ranges is repeated, after d62b00e | Later ranges were rebuilt with no audit entry, and their old disks could still return | Reading the fix | 106216c |
| Control is restored from a backup that has no tenant | The key that opens every catalog would be in no roster or backup | Reading | 6f9d3a6 |

Each fix was read, and the cases on real processes were run again. The later changes to those parts were read up to 3383ef1, and with them the sealed rows and
their move, the hidden names in segments, the pair read, the commit's warrant, the offline backup, three fixes of the gateway, the relays, single-use tokens,
admission and `net/ask.rs`. Nothing else was found. The other changes to `base/net` and `base/sched`, and the store's disk queues, were not read.

The fault run's `stale-trio` was tried against a build whose leaders do not wait for a pair's permit. On seven nodes both rounds found stale reads. On eight, 18 faults found none.

Left, from reading alone:

- Evicting a key node waits for no fence, so another key node that is cut off may give it keys for one more lease.
- A restored voter that founds control alone has the replica id that it had before. Old voters that were only down could elect a leader with its answer, before it invites them. Three tries did not show it.

## Tests that had been changed

| Test | Was the old one wrong? | Verdict |
|---|---|---|
| A capped disk with two queues: 35%, from 70% | No | Weaker, and it hid a regression. The product was mended, and the limit is 70% again |
| Key nodes that refuse: three retries a second, from one | No | Weaker, likewise. The old test is back, with its numbers |
| The simulation's "no live chunk is called lost" | No | Weaker. It read an error inside the gateway, which a client sees as 503. The disks and the last reads are still checked |
| A bad block at a start | It was never in a release | As strict, but for one copy whose footer shares the block. That must follow within 5 s |
| `rule_10_forged_copies_…` | In part: it counted forged copies toward a majority | As strict. It still ends with three good copies |
| The sweep's unwrap count | Yes: a copy from a peer needs no unwrap | Weaker only for nodes whose reads were spoiled during that job |
| The scenarios' port to real nodes | No | As strict. They put off evictions or follow the runbook, where stand-ins had hidden the need |
| `thousands_of_surveys_…` | Yes: it raced with the next leader | As strict |
| The probes of a silent peer | No | The same numbers. That a slow peer is forgotten is now checked in `net/peers.rs` |
| Changes from 1148666 to 8a9c66c in the tests of `net`, `sched`, the key client, the audit and the custodian | | As strict, or stricter. Raft's tests of splits moved to a file of their own |
| `d5_no_empty_replica_…` | Yes, for the new design: a child may now have an empty replica | The same outcome is asserted |
| `a2_an_older_backup…` | It raced with the keys that storage nodes recall | It waits for the same state |
| `a20_…` | No | As strict. The damaged bytes must be kept, under any name |
| The fault run's `--backups`, changed by this reader | Yes: it lost a key version that it had made under the old control, and passed because a refused backup copied that key | It now runs one job after the second restore. So it no longer shows that nodes settle there unaided |
