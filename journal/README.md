# The journal

Each file here records one design decision or experiment: the problem, the options with their numbers, and what failed. `bugs/` has a note on each bug. Entries keep the words and figures of their day, so go by the [manual](../README.md#manual) for how Keyfall works today.

These twenty decisions matter most.

## Re-protecting data

1. [The starting design](starting-design.md) was chosen by arithmetic on measured machine limits, before any code existed.
2. [Each node rewrites its own copies](who-rewrites.md), instead of rewriting a chunk once and shipping it.
3. [A lease is used only after its fence is stored](leases-and-fences.md), so a revocation reaches nodes that are cut off.
4. [One predicate says what is safe](one-safety-predicate.md) for settling, draining, evicting and destroying.
5. [A read under a revoked key collects shares](key-shares.md) from the voters, so it is audited in one round trip.
6. [Names and metadata are sealed](sealing.md) under a key that is never on the node's disk.

## Surviving faults

7. [A restart proof in memory](restart-proof.md) tells a crash from a power cut, also [across a restore](proofs-across-a-restore.md).
8. [No timer accepts a possible loss](abandoning-nodes.md). Only an operator's order does.
9. [Retention follows a clock that cannot leap](steady-clock.md), so it can end late but never early.
10. [Each volume has a superblock](superblocks.md) that says whose it is and how far it has come.
11. [Each volume has one ledger of space](space-ledger.md), so that jobs and deletes go on when it is full.
12. [A restore takes the latest orders from the storage nodes](restoring-the-registry.md), since no backup has them. It is [as strict as the lost control](restore-is-as-strict.md), and [admits only restored hosts](restored-hosts.md).

## Speed and size

13. [A lookup takes the first majority](majority-read.md), so a stalled leader does not hold it up.
14. [One scheduler](one-scheduler.md) shares each disk between clients and background work, and [jobs go before rebuilds](jobs-go-first.md).
15. [Relays merge calls to a crowded range](relays.md), after 59% of requests failed on 995 machines.
16. [Large chunks are stored as shards](shards.md), by default since 3+3 [cost writes no p99 on 45 machines](forty-five-machines.md).
17. [Each disk is a member of its own](several-disks.md), so every rule for a node holds for a disk.

## Changing it safely

18. [A release runs only two formats](two-formats.md), and migrates older data while stopped.
19. [The simulation runs the real node](real-node-simulation.md), and replays a failure from its seed.
20. [A checker of our own](history-checker.md) searches each key's recorded history for an order that explains it.

[Limits with no fix](limits-with-no-fix.md) says why the main limits stay.
