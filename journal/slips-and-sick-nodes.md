# Slips, sick nodes and upgrades in the fault run

**Problem.** The fault run passed ten million operations on 021fbf0, a release that loses its catalog to one missing mount and exits 0
on a second leak. It injected only crashes, partitions and lost disks, and every fault healed within seconds, so a job could always outwait it.

## How to make a disk sick

| Option | For | Against |
|---|---|---|
| A FUSE file system with switches | Any fault, from the node's first call | A new dependency whose features rebuild the workspace; a hang also stops the search of that disk |
| A loop device that is frozen or shut down | Real errors from the kernel | A run that dies leaves a frozen file system. Reads cannot be failed alone |
| A preloaded library | Cheap | `rustix` makes its calls without libc |
| **`strace --inject`** | No build; any call, or one path; the files stay sound and can be searched | It slows every call of that node. `read` and `write` cannot be failed for files alone |

A starting node is frozen as soon as it writes its pid, so that `strace` is attached before it opens its disk.

## Can the new checks fail?

Each ran against 021fbf0, for 20 to 120 s.

| Faults | Seed | Findings |
|---|---|---|
| `commands`, `old-backup`, `wrong-disk`, `missing-mount`, `all-clocks` | 463274 | 1 `FalseSuccess`, 5 `BadBackup`, 20 `KeyKept`, 47 `RetentionEndedEarly` |
| `--backups` | 764353 | `FalseSuccess`: a certificate over data that no key opens. 2 `BadBackup` |
| `missing-mounts` | 330228 | 20 `Unreadable`, 3 `Stuck` |
| `full-disks` | 569008 | 3 `Stuck` |
| `cut-link` | 284330 | `Unnamed` |
| Failing reads and syncs, stray and unreadable files, a disk that is read-only or gone | 143908, 648955 | **None** in 15 faults. A storage node whose disk takes no writes ends there, and is named as down |

A drained node with data was caught on 0ef5ceb. `WrongStart`, `ErasedUnknown`, `BadUpgrade` and `TooFewCopies` have never fired.

## What they found in the new code

| Commit, seed | Fault | Finding |
|---|---|---|
| 0ef5ceb, 625651 | A disk that is read-only or fails its syncs | A panic at the start |
| a0fd4a8, 860146 | `missing-mount` of a key node | A voter that was removed and added again led control without its chores: no certificate, schedule or expiry of leases, while `status` was healthy |
| 1db9b1d, 808817 | `full-disks` | The catalog met the full disk before the store did, and the node ended for good with its ballast still in place |
| c9f57b1, 633478 | `missing-mounts` | An acknowledged write was lost. A group whose members all ran on empty folders took it, and then the real disks came back |
| 540d161, 451498 | `hasty-eviction`, then `--backups` | Under a backup from before three nodes were evicted and had rejoined, those nodes never settled, and jobs named readable objects as lost. Restoring the newest backup did not help, probably since an update under the old control had replaced its state |

## Wrong guesses

- Any blocker with the sick node's name counted as naming it, and `paused` names every node. Now it must be a blocker of its own.
- The date that a default retention shows was checked while all clocks were 90 s behind. No node can know the date then, and the
  retention still lasted, so only its early end is checked under several wrong clocks.
- Each rewritten copy was expected to have an unwrap in the audit. One that cannot be read is replaced from a peer and needs none,
  so nodes with failing reads or flipped bits are left out of that count.
