# A disk quota stopped a job, and the ballast stayed

Script: `assume-disk_quota_stops_job`.

**How it showed.** Clients filled a btrfs quota of 100 MiB on a volume of 400. The job did not end, two nodes could not store its fence, one ended, and all three kept their ballast.

**Cause.** `statvfs` does not show quotas, and they give `EDQUOT`, which only one of a dozen checks for a full disk knew.

**Fix.** `disk/quota.rs` turns `EDQUOT` into `StorageFull`. By the code that is not enough: the ballast is given up and renewed by what `Disk::space` says, so it would be renewed within a second, or clients would take its space.
So the bytes that the volume called free at the refusal count as taken from then on. To every other part of the node, it is as if another program had filled the disk.

That estimate goes wrong when the quota is raised, or others use the volume, and a restart forgets it. So `space` tries to allocate a nameless file: 256 KiB once for each volume at the start,
and doubling sizes every 10 s while a quota that was met is tight.

| Option | Why not |
|---|---|
| Ask for the quota | Each kind has its own call, which needs unsafe code, and btrfs's needs root |
| Forget the quota after a while | Clients would then take the space that the ballast had freed |

**Limits.** A quota is unknown until it is first met, so no headroom lies below it then, only the ballast. If the Raft log meets it first, the node ends, as on a disk that another program has filled.
A trial may hold the rest of the quota for a moment. Only btrfs was tried.

**Tests.** `a_quotas_refusal_is_a_full_disk_for_every_handle_on_the_volume` and `a_quota_that_was_used_up_before_the_start_leaves_only_what_is_freed_later` failed with `EDQUOT` not recognised.
They make the error up, since a real quota needs root. Only the script checks that `RealFile`'s calls pass through the mapping.

**Later.** In [the ledger](../space-ledger.md), the ballast is the trial's file, a write of the log that meets the quota is made again in the ballast's space, and a raised quota is forgotten whole.
The tests above gave way to two in `base/disk/tests/ledger.rs`, on a disk in memory that has a quota.

**Expected failure.** `new_data_leaves_headroom_below_a_quota_that_was_never_met` shows the first limit, on that disk in memory. To find a quota early, the node would have to allocate the whole headroom again and again, so that was not built.
