# Suspected hangs that were not shown

| Suspicion | What is known |
|---|---|
| Overloaded key nodes end every lease | Not shown in one run of 30 s: three voters shared one core of a busy machine, and 2,000 readers read under a revoked key. Most reads got `SlowDown`, and all eight nodes kept their leases. Hundreds of storage nodes were not tried. Renewals have their own connection, whose calls are never shed, while calls for keys are dropped once their queue stands. Both share the same threads. One way to end leases was real, and is [fixed](bugs/batches-outgrow-commands.md) |
| An audit archive with an enormous `place` stops the audit | Not so: with 40 MB of actions it went on, since the leader's call to itself needs no frame. But each chain's action repeats the place in control's state, so it may now have 4,096 bytes: `an_archive_with_an_enormous_place_is_refused` |
| Reads under a revoked key stop once most voters' disks are full of audit | By reading, true: each such read is audited first, so serving it would break that rule. The ballast puts it off, the error names `keyfall audit archive`, and that works on full voters. The README lists the limit |
| Erasing a large replica on a full disk ends its node | Shown, and [fixed](bugs/erasure-ends-full-node.md) |
| A leader spares a full voter while another waits for a snapshot that does not fit | Shown, and [fixed](bugs/spared-voter-was-needed.md) |
| A node tells a restored control of more keys than fit in a command | Only read. Before format 4, `ReportKnownKeys` is one command, so about 4 MiB of forgotten versions would be sent for ever, and no new key version could be made. It cannot simply be cut up: the first piece would mark the node as heard, and a number could then go to a second key. Changing that takes a new format, and from format 4 a restore gathers in pieces. This release restores every backup to format 4, so only a control that an earlier release restored takes such a report |
| A restore from before format 4 is done again, with a newer backup | Only read. Until the first is confirmed no storage node starts, so no disk has a view of it. After that its view is the later one, and holds what the operator confirmed. What the newer backup has withdrawn stays so, but for an eviction; access keys that only it has are revoked |
