# Backups that voters keep current

**Problem.** A job moves a tenant's data under a new key. After `reprotect --all` on 3,000 tenants, a restore from the earlier backup gave
"Restored 1 keys", and every read failed. The manual asked for a new backup after each job, which is the step that is forgotten in an incident.

## What seals the keys

| Option | Why not, or why |
|---|---|
| The backup key in a file on each voter | Whoever copies a voter once opens every later backup, with the keys of the job that was to lock them out. It would also undo a KMS |
| The voter's root key | Is lost with the voter, and each rotation would rewrite the backup |
| **A public key that derives from the backup key** | Chosen. The backup key's file, the folder and `backup restore` stay as they were |

Only the last was built, with rustls's HPKE over X25519. It has two costs. A voter can check only a file's checksum, so the public key's text has a checksum too.
And X25519 does not resist a quantum computer, as the AES of a backup by hand does.

## What waits for what

At first nothing waited for a backup; [the sweep now does](bugs/job-waits-for-no-backup.md). To hold the destruction until a backup has the new key gains nothing, since the old ciphertext is gone by then.
To hold the sweep would let a full volume keep a leaked key useful.

The backup must keep the old key until the destruction, so the certificate always names it. To hold the certificate until the erasure would make a job's end
depend on the folder. Control instead audits `erase-from-backup`. Erasure comes last, so that the folder restores wherever an update stops, but [a full folder is erased all the same](bugs/full-backup-keeps-destroyed-key.md).

## Traps

- A node calls itself sick when any call to a disk is old, which would include one to the backup's volume. The backup's threads now count as another disk's.
- The end of an update is an order, and would have overtaken an operator's blocked order about the cluster. Backups are now a subject of their own.
- The leader kept each copy of its state for two minutes. That state is 7 MB after six jobs for 3,000 tenants, and three voters may ask every second. A copy now goes 5 s after its last piece.
- A lock on a folder may not reach from one host to another, so each voter has a folder of its own.

These were found by reading, before they showed.

## Figures

A debug build, three voters with their folders on one ext4 loop device, tenants with no objects, and a busy 32-core machine. Each cell has three runs.

| | The command | Then, until all three backups are current |
|---|---|---|
| A job, in a cluster with one tenant | 4.1 s (just after a start), 0.13 s, 0.15 s | 0.31, 0.26, 0.65 s |
| The same, 15 to 45 s after `fsfreeze` of the volume | 0.12, 0.19, 0.20 s | 0.33 s after the thaw |
| `reprotect --all` on 3,000 tenants, with no backups | 5.9, 4.6, 3.7 s | |
| The same, with backups | 3.7, 3.7, 4.0 s | 4.5, 6.5, 7.5 s |
| One rotation among 3,000 tenants | 0.12, 0.10, 0.14 s | 1.26, 1.30, 1.17 s |

The last row was the worst gap: each update read and synced every key file. Most updates now read only those that the last one did not.
That alone gives 0.75, 0.49 and 0.44 s, on a busier machine.
