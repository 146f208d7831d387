# One superblock for each volume

## The problem

"Is this my disk, and is it current?" was answered by `owner`, `owner.spare`, `member`, `first-nonce`, `mounts`, `catalog/owner`, three stamps and their three notes.
Only the data directory and `catalog/` named an owner. Three scripts showed what the other folders could do when an operator mounted the wrong volume
([the bugs](bugs/strangers-volume-is-used.md)). Each earlier fix had added one more file for one more folder.

## The design

Every volume has one file, `superblock`: owner, kind, a random id, incarnation and counter. The data directory's also holds what `member` and the notes held.

| When | Check |
|---|---|
| Before anything opens | Every volume names this node and its own folder, and all name one cluster |
| Then, on a key node or an empty data directory | The voters have that cluster |
| After registering | Every superblock is read again, and compared with control's answer |
| Before each stamp | The volume is still this node's |

With several disks to a node, each disk is to be a member with an id of its own. It then has one `Volumes`, and a neighbour's folder is a stranger's by that id. Nothing in the layout is per host.

## Options

| Question | Taken | Not taken |
|---|---|---|
| Who judges a folder's age | The data directory, by its notes | Control, with every counter in each renewal. It would judge only after registering, and need a new command for a swap that it has not heard of |
| The catalog's counter | A second superblock, beside the log | One at the top of `catalog/`. The old stamp also noticed `catalog/1/raft` alone going back, and that would have been lost |
| An age for `control/` and `audit/` | None, as before | A voter's log is checked by its recovery and its restart proof, and the audit against the other voters |
| An empty data directory beside a stranger's folder | Ask the voters first | Only the check after registering. That displaces the node's real disk, and a voter opens `control/` before it can register |
| Format 4 | The old files stay the record, in `format_4.rs` | Writing both. It costs a second sync for each renewal, and two records can disagree after going back |
| Superblocks in folders during format 4 | Written, since the earlier release ignores them | None until the rise. That would need a lock across a hung segments disk and the renewal, and leaves an upgrade unprotected |
| A mount that is gone for good | The operator makes `no-mount` in the folder | Accepting a folder that has the node's own superblock. What lies beneath a mount is often an old copy with just that |
| `catalog.mark` | Stays | It counts the rows' syncs, and says nothing of ownership. In the superblock, each sync of the rows would queue with the renewals |
| `last-view.0` and `.1` | Stay | The shared slot file grows by being replaced, which needs space for a second copy. The fences' file now uses it |

The cost in syncs is unchanged: one for a renewal, and two for a stamp. During format 4 a stamp has a third. A superblock takes 16 KiB. No speed was measured.

## Wrong guesses

- At first any superblock that the disk refused to read stopped the start, so that a passing error could not hand a volume over. Seven scenarios then failed, and others never ended:
  a node whose segments do not read must still start. Now `segments/` under a data directory that has run is let through, and gets no stamp until it reads.
  So a stranger's segments that fail at both checks and then read are opened until the next stamp ends the process.
- The first version wrote over an unreadable superblock, from serial 0. Between its two writes the other, older slot would count, and the volume look old. Seed 132 of one build once took a sound catalog for an old one.
  A replay of dc242a15 fits that cause: see `simulation-findings.md`.
- A slot was first read whole. For the fences, a bad block in a slot's padding would then have hidden the value.

## Left

- A volume that no node of this release has run on has no superblock. [Its contents decide](bugs/unlabelled-volume-passes-for-own.md), where they can.
- During format 4 nothing stores a volume's id or time of birth, so the old checks are all that there is of its age.
- The checks need the voters. If none of them has run, as at a founding, a voter's own volumes decide.

## Runs

One fault run on a debug build upgraded from 8b37ca8, went back and upgraded again, and then had wrong disks, a wrong binary, missed mounts, old disks and flipped bits.
It passed, with 38 faults, 30 jobs and 152,904 checked operations. Ten requests waited over 2 s while storage nodes were upgraded, on a busy machine.
A run of 200 seeds was cut off before it gave a summary.
