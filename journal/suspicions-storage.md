# Suspicions about storage nodes that did not hold

Each was settled by reading, unless a test is named.

**A log that a start had to reset is doubtful for that start only.** That matters only if the reset dropped entries that were acknowledged, so if the machine was behind the log's start.
No crash leaves that: openraft purges only once the snapshot is installed (`Condition::Snapshot`), and both machines sync before they say so. Rows that went back are behind
`catalog.mark`, which makes a new incarnation, and a key node's log is always doubtful.

**An old `segments/` alone goes unnoticed, and the node is settled.** Its stamp shows it, now to within one renewal
(`a_folder_that_goes_back_by_two_renewals_makes_a_new_incarnation`). Within that time, a start forgets every comparison, so the node settles only once it lacks no copy again.

**`erase_destroyed` goes by number for segments of format 1.** It could erase a segment of another key only if a restored control gave its number out again, which takes an operator
who gave up every disk that shows the number. That second key is destroyed only once every chunk that the tenant's ranges refer to has two copies under unrevoked keys.
So a chunk that is only in such a segment blocks the destruction, and what is erased is garbage or safe elsewhere.

**A `node evict` that is refused does not end a range's wait.** True, and meant: a refused order changes nothing, and this one is refused because the node may have the last copy of something.
The wait ends after `evict_after`, which can be lowered, or with `skip-recovery`. The manual says so.

These held, and are fixed: [holes with no footer or `drops`](bugs/holes-came-back-as-copies.md), [`owner` after a read error](bugs/read-error-changes-owner.md),
[an unmounted folder](bugs/unmounted-folder-goes-unnoticed.md), [a hidden sweep that hangs](bugs/lack-of-keys-hid-hanging-sweep.md) and [deleted stamps](bugs/missed-mounts-still-lost-catalogs.md).
