# Splitting control's state

**Problem.** `State` was one object with 41 fields and 605 methods, 192 of them public, in 59 files. Any method could write any field, so nobody could read one part alone. No reply and no stored byte was allowed to change, for old formats' logs too.

## Options

| Option | Verdict |
|---|---|
| Machines that return events, which the root delivers afterwards | Not built. An eviction advances jobs, which destroy keys, in the middle of a command. The order of those steps decides the audit's order and the surveys' ids, so a queue would change what old logs mean |
| Wrap the fields in structs, and leave the rules on `State` | Not built. It only adds getters |
| One context with every machine in it | Not built. It is `State` under another name |
| **Machines with private fields, which the root calls in turn** | Chosen. A method's arguments name each other machine that it reads |

The six planned machines became eight, and six small ones. `Jobs` is apart from `Keys`, because a disk's change voids proofs and touches no key. `Orders` is apart from `Access`, because they share no field. Only `Surveys` and `Clock` are ever lent to another machine for writing.

A snapshot's fields are in the order in which releases added them, across all machines. `stored.rs` keeps that order. It also joins a tenant's record from the four machines that now own its parts.

| | Before | After |
|---|---|---|
| Files of the state with `impl State` | 59 | 19 |
| Fields of `State` | 41 | 18: the view, 14 machines and 3 values |
| Methods of `State` | 605 | 167 |
| Public methods of `State` | 192 | 44 |
| Lines of the state | 11,782 | 15,155 |

**Costs.** The state has 29% more lines, mostly signatures, imports and longer comments. The public questions have moved and not shrunk: the machines have 140 public methods, and the view has 28 more. In an unoptimised build with 20,000 tenants, three alternating runs each:

| Milliseconds | Before | After |
|---|---|---|
| Create the tenants | 454, 455, 478 | 399, 466, 405 |
| Encode a snapshot | 387, 428, 375 | 325, 375, 386 |
| Decode it | 287, 328, 251 | 377, 383, 324 |

**What is still shared.** The view's fields are public, so only convention says which machine writes which. `flows` has 2,967 lines, and still writes the view in about 25 places, mostly for restores. Nineteen public methods of machines read only the view and their arguments.

## The check

It was built first. `control/tests/transcript` draws seeded commands, with restores, lost ends of the log and rises of the format. It hashes each reply with the encoded state, and the operators' reports at every tenth step. The same generator ran on the old state and the new.

| Run | Commands accepted | Refused | Result |
|---|---|---|---|
| 280 runs against e873cc1c, for the split alone | 121,707 | 11,254 | Equal |
| 700 runs, 100 in each format, against the commit before the split, for all of this work | 315,649, of all 50 variants, or 101 kinds with those inside them | 35,495 | Equal |
| The 52 logs of the fixtures, each from an empty state, in both comparisons | 31,346, of 30 variants | 11,277 | Equal |
| The fixtures' 71 checkpoints and backups, decoded and encoded | | | The same bytes |

The two references differ by one real change to incidents, which landed meanwhile. Seven of the logs begin after a snapshot, and so only test refusals. The replay of the logs gave every entry one term.

Counters in a copy of the old state showed that the 700 runs entered 1,282 of the 1,381 blocks of its methods. Most of the rest are limits that take thousands of items, refusals of malformed commands, and questions that only the driver asks.

The generator also found [an older fault](bugs/recall-keeps-an-evicted-voters-standing.md), at the same steps in both states. It stays in the repository, where it checks that a replica which starts from a snapshot goes on as the others do.

## Disks' ids

`NodeId` names a member: a key node, or one disk of a storage node. It occurs on 2,868 lines in 458 files. A rename would have mislabelled voters and certificates, and true types would first need `view.nodes` split in two.

So the types are where disks and nodes meet. `id.node()` gives a `WholeNode`, and `id.disk()` a `DiskId`. Neither compares with a `NodeId`, and one module knows the million. The reports of jobs and certificates are keyed by `DiskId`. Groups' seats, leases and calls still use members' ids, and an order for a whole node is still logged as its disk 255.
