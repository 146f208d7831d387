# Writes that are open during a proof

**Problem.** A survey reads committed rows. A slow PUT could store its chunks under the old key, miss the survey, and commit after the key was destroyed. A model of the
proofs found it. Apart from that, a gateway had one floor for all its writes, so one upload at 64 KiB/s kept every later write's garbage.

| Option | Cost | Chosen |
|---|---|---|
| The survey waits for open writes | One slow client holds up a job for hours | No |
| Close every open write when a survey begins | Clients get errors from a job | No |
| Gateways hand the survey their open chunks | A call to every gateway from every range, and a gateway that is down blocks the proof | No |
| A row for each write as it begins | A second commit for every PUT | No |
| **The survey commits a mark. A write whose chunks are older confirms them itself, then commits** | One entry for each range and view, and one round of calls for the few writes under way | Yes |

The mark is a view's revision, so 3,000 surveys in one view share it. It must be in the log: a check at the leader alone would be forgotten by a successor with an older view.
The confirming write accepts copies under revoked keys, since a job's survey begins only after every disk has reported that it has none.

For garbage, a gateway that is asked now names its open writes as well as its floor. Commits still carry only the floor.

A gateway used to discard chunks only after a refusal, for fear that a commit was still on its way. But a discard never harms a write that commits later, which the seeded
search now checks, so it discards after every failure and every hang-up.
