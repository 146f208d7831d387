# A certificate left out a volume that a new incarnation had not stamped

Suspected from reading [the fix before it](erasure-vouches-for-missing-volume.md), and then forced on processes.

**How it showed.** A member found its catalog damaged, registered a new incarnation, and ended before its first stamp. It started again without `segments/` or `catalog/`, and was refilled. The next certificate listed no disk, though the real `segments/` still had copies under the destroyed key.

**Cause.** Control kept a record of a doubtful volume only if that very registration changed the incarnation. Otherwise it left the volume to the node, which checks only those that its present incarnation has stamped.

**Fix.** The registration says that the incarnation goes on without a volume (`forgoes_folder`), and control keeps a former disk for it.

Control of format 4 can keep no such record. So until the upgrade has ended, a node in that position disowns its disk and registers once more, which that control does record. An evicted node takes the same path, which closes the gap that the earlier fix left in format 4.

| Option for format 5 | Against it |
|---|---|
| Disown the disk in every format | A volume that can never be stamped would cost the node its replicas at every start. Groups would also wait for the disowned disk |
| Control notes any doubt before the incarnation's first renewal | A stamp that fails does not hold up renewals |
| **A field in the registration** | Two ways to one end, for as long as format 4 runs |

**Tests.** `a_volume_that_goes_missing_before_a_new_incarnation_has_stamped_it_is_listed` and `a_volume_that_a_new_incarnation_lacks_before_the_format_rises_stays_outstanding` both showed an empty list before the change. The second has a damaged member, since the stored cluster has too few nodes to evict one.
