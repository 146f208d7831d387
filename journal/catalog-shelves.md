# Where a range's rows live

**Problem.** All of a node's ranges share one fjall database. A split must be cheap, since it runs under traffic on
five nodes at once. But a node can hold two replicas whose spans overlap: a parent that has not yet applied a split,
and the child, which its leader has already sent as a snapshot.

| Option | Split | Overlap | Snapshot |
|---|---|---|---|
| Key rows by position alone | Free | Must be refused, so the child waits for a parent that may be gone | Deletes, then writes; a crash leaves a mixture |
| Key rows by range id | Copies half the range, up to 32 MB | None | The same mixture, unless staged |
| A keyspace for each range | Copies | None | Clean, but fjall 3.1.13 can lose new keyspaces (#360) |
| **Shelves** | Free | None | Written aside, then switched in by one batch |

A shelf is a random prefix. A child inherits its parent's, and a snapshot gets a new one. Rows that lose their owner
are listed in the batch that disowns them and deleted in the background. Only shelves were built; the others were
weighed on paper.

**Readers.** A reader needs the bounds and the rows of one moment. While a batch is being written, readers get the
view that the writer took just before. So they take no lock that a write holds, and never see half a batch.

## fjall needed more guards than a high-water mark

The plan was one counter, written inside the database before each sync and to a separate file after it. I believed
that was enough, and wrote a test that flips one bit at a time in every file of a small database. It was not:

| Flipped | What fjall 3.1.13 did | Guard |
|---|---|---|
| A manifest (`vN`) | Panicked while opening, at every start. It stores a checksum and never compares it | We compare it |
| A batch's number in the journal | Opened, and lost that one batch from the middle: 4 of 1,531 flips in the journal. The mark, being later, was intact | We read the journal first, and cut it where numbers do not ascend |
| An offset in a table | `EINVAL`, which looked like a failing disk and not like damage | Counted as damage |

With 100 flips a file the last two did not show. With the guards, about 1,500 flips a file lost nothing silently.

Reading fjall's recovery showed the opposite danger too. The journal is not synced on the write path, so a power cut
can leave a hole inside a value, which fjall refuses as corruption. Taken as damage, that would give a healthy node a
new incarnation, and a cut of all machines might do so to a majority. The journal is now cut at the hole, and only
the mark decides whether anything synced is missing.

The price: `disk/recovery.rs` knows two of fjall's file formats, so the version stays pinned.
