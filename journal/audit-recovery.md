# When a restarted voter's audit counts

**Problem.** A voter with an emptied `audit/` [vouched for listings and evictions](bugs/emptied-audit-is-counted.md). Yet a plain crash beside a dead voter must not stop them.

| Option | Verdict |
|---|---|
| Stamp `audit/` with each lease, or note the chains' lengths once a second | A copy from within the last interval passes, and so does a whole data directory that goes back |
| Sync a note outside `audit/` before each acknowledgement | A second sync for every audited read, and the whole directory still passes |
| Have every start hear from enough others | Sound, but a crash beside a dead voter stops listings and certificates until an operator acts |
| Put the lengths in control's restart proof | That belongs to the Raft log, whose stop record needs witnesses because it is read before control runs |
| **A proof of its own: each chain's length in memory, raised before each acknowledgement, and tied to the start's number** | Chosen. It costs one write of under 128 bytes to a tmpfs for each append, and no sync |

Only the first and the last were built. The others were judged by reasoning, and none was timed.

The audit opens after control has numbered the start. So a record counts only if it is from the start just before, which exposes old images and copies with no witness.

The proof holds lengths, and not one checksum of them all. A voter that lost files thus knows what it must get back, and counts again as soon as it has that, even beside a dead voter.
The same covers a damaged copy that is set aside while the node runs.

**An acknowledgement in flight.** With five voters, one can acknowledge an entry, lose it, and catch up from three that have yet to get it. The author would then complete a majority with the forgotten word.
So a voter answers a recovery only once its view shows the new start, and each acknowledgement names the starts that its sender knows. Shares of keys had such a check already.

**Wrong guesses.**

- That a new voter is complete, as it has acknowledged nothing. With a fourth voter, it and one that had missed an entry would be half. It now fetches like any other.
- That under `trust_syncs` a folder is undamaged once it reaches the lengths that its last start stored. An emptied one reached them by fetching from a voter that was behind, and a test listed 0 of 3 reads. The folder is now judged before anything is fetched.

**Left.** A voter that is killed between control's numbering its start and the audit's opening loses its proof, and waits as after a power cut. A voter that still runs the release of format 4 is believed as that release believes it.
