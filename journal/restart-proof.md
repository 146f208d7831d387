# The restart proof: a crash is no power cut

**Problem.** Rule 11 took every start for a possible rollback. So with one of five nodes down, killing and restarting the others left ranges
without a leader until an eviction, and one of three key voters could not even restart cleanly beside a dead one. `large-voter_restart_beside_a_dead_one`,
`large-crash_while_a_zone_is_down` and `large-power_cut_*` showed 24 to 100% of requests failing. Yet after a mere crash the machine still knows what the disk had.

## What is kept

Only the chosen options were built. The others were judged on paper.

| Option | Verdict |
|---|---|
| The boot's id, written to the disk | An image from the same boot passes |
| Storage nodes keep each key voter's counter | Their views lag commits, so a short rollback passes |
| A counter of synced frames, in memory and in each frame | Needs a new log format, and a copy that has written as many other frames passes |
| **The log's file number, length and running checksum, in memory** | The scrub already kept these. No change to the log, so it works at format 4 too |

The end is one `pwrite` to a tmpfs after each sync. A mapping would save that call, but needs `unsafe`. Its cost was not measured.

A log may be one frame ahead of the proof, since a kill can fall between the sync and the raise. Two are refused. So a start raises the proof before it writes, or two such kills in a row would void it.

Finished recoveries are kept as floors, not as flags: "complete once the log ends at or after this". That needs no write at the moment of catching up.
A proven replica keeps its *old* floor in the proof. With the new one, a second kill before it had caught up would cost it the proof, and a split that was committed while it was down would
count as older than its last loss. It still votes by the new floor, which is the only defence against a snapshot of a running machine.

A proven replica answers `Complete`, so the wire is unchanged, and a peer of format 4 profits too. The one new decision is that the asker counts itself in a majority.

## Copies

The proof says nothing of a copy that ran elsewhere meanwhile, or of a release that keeps no proof. Both are other starts.

- **Storage nodes.** Control numbers starts one by one, so the proof must be of the start just before. A process that registered and died before it opened its log would look like a copy,
  and opening takes seconds on a large node. So the number is noted as soon as control answers. A kill between control's commit and that answer still loses the proof. Asking the peers instead would
  need a second numbering, since they learn control's numbers from the view.
- **Key voters.** My first plan was a fresh number, and a check that nobody knew one between the two. But the fresh number hides a copy's in every peer that hears it. So the process
  resumes its old number, like one that was paused, and the existing machinery for being outranked does the rest. It then counts up by one, which a copy's number always exceeds. Without that step,
  a snapshot of the machine that was taken while the node was down would pass.

## Key voters' clean stops

A mark on the disk is not enough, since an old image has it too. Nor is "a majority knows of no later start": of three voters, the start after the stop may have run with Y alone, and the image may then meet Z.
Two majorities that both include the voter itself need share nobody else. So the record names fixed witnesses, and every start that follows it must reach one.

That binds a restart on the same boot too, which makes a clean stop worse than a crash if the witness dies meanwhile and the dead voter returns. So a record is written only when the others
need this voter's word. Always writing one, with the leader as witness, was rejected for that reason. Witnesses must have complete logs: with five voters, two old images could otherwise confirm each other.
The price is that two voters cannot reboot at once beside a dead one.

## Giving a voter up

`Absence` replaces the timer. Both of its kinds take a majority and the second round, so the silent voter is left no quorum. It may still have won a term with a forgotten vote, and a second leader
of that term would break log matching. So the recovery skips 2^20 terms.

**A wrong guess.** I let every such recovery skip. A replica below its floor asks again every half second, so its term outran each campaign, and
`a_child_that_has_had_a_leader_waits_for_no_other_group` failed in 6 of 30 runs. Only a start's first recovery skips now: 0 of 40.

**Another.** I first landed excusing with the model still allowing one traceless rollback beside it. The old rule bore that, with one of five silent; a majority does not. That is what `trust_syncs` means, and the model now says so.

## The model

It now runs the real `Starts` and `Lineage` too. A copy is a second machine that changes places with the first, so the two interleave. After an abandonment it writes off only what no other voter has, and
any other loss fails the seed. Half the seeds end by killing all voters beside a dead minority, rebooting one, and demanding a commit each time.

With the whole rule 30,000 seeds pass, in 94 s; CI runs 3,000. The first seed that fails with each new part taken out:

| Taken out | Seed |
|---|---|
| The proof (no leader after a kill) | 2 |
| The proof is compared with the log | 2 |
| A storage node's proof is of the start before | 8 |
| The stop record (no leader after a reboot) | 14 |
| Abandoning takes a majority | 27 |
| Unfinished recoveries are kept | 33 |
| A replaced start is refused | 54 |
| A proven voter still hears a majority | 99 |
| A key voter asks under its old number | 208 |
| A witness hears of the start after a stop | 250 |
| Witnesses confirm a record | 306 |
| The others' starts are kept | 9,408 |
| The gap in the terms (two leaders in one term) | 13,215 |

The sixteen earlier parts are all found by seed 4,080. With slow links in place of cut ones in the aimed events, a witness nearly always heard of the start after all, and two parts went unnoticed.

**What it found.** Seed 4145 failed with the whole rule. The start after a recorded stop was excused from hearing its witness, and the witness later confirmed an old image's record.
A log that has shown damage now ignores its record. An image with no trace is outside `trust_syncs` anyway. I noticed only because two flaws were "found" at the same seed, beyond the 3,000 that run whole. So each flaw's test now
also demands that its seed passes without the flaw.

Seed 9643 showed that abandoning loses more than I had written. A change of voters was committed by the abandoned leader, a new voter, and one that then forgot it. The two old voters knew nothing of the new one, so they
went on without what it had. I had the model write that off too, which [hid a second leader](bugs/abandoning-forgets-later-voters.md). Seed 4596 was the model's own fault: it killed voters that had not caught up.

## Where it lives

`/run/keyfall` or `/dev/shm`, and only on a tmpfs: on a disk it could be restored with the data. The folder is named for the data directory's path, not for the node's id, so that a copy on the same machine has its own.
Orphans are removed only after ten idle minutes [by the boot clock](bugs/fast-clock-removes-others-proofs.md), because a data directory in another mount namespace looks gone.

**Not solved.** A snapshot of a running machine with its memory. Comparing the wall clock with the boot clock would often show it, but only after NTP has stepped, and a step for any other reason would stop service. The resumed process
needs no proof to vote anyway.
