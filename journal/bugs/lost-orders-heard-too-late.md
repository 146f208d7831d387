# Control hears of its lost orders too late

**Open.** Found by a model-run test of the recall after `node abandon`, on real processes, at 648cac53. No test in the project shows it yet.

Each case needs two of three key voters to fail: one is abandoned, and another goes back to an old disk. That is beyond the promised faults, but the command is meant for such days.

| Steps | What was seen | Cause, by reading |
|---|---|---|
| Two rotations are lost. Only a storage node that missed them is up. Abandon, `key revoke`, then start the other nodes | The command exits 0. The recall then makes the lost version 3 active, and new writes use it. `status` names no problem | `state/known_keys.rs` takes a later version as it finds it, though a revocation of all came since |
| One rotation is lost, in the same way, and `key rotate` follows | Version 2 is given again. Six of six objects under the lost one stay unreadable after the abandoned voter returns with that key | The same file ignores another fingerprint under a number that it has |
| With `trust_syncs`, a second loss undoes the first recall | Every storage node was still down after 68 s, though restarted. In two runs one term had two successive leaders | Probably the era in `state/recall.rs` |
| A recall waits for one node | `status` first advises abandoning all three, two of which run | Not traced |

2fe4b925 came after that build. It makes a new key wait until one storage node is heard, which does not cover a node that missed the orders too.

**Options, not tried.** Let new key numbers wait for every storage node that is not abandoned; a revocation would then wait for dead nodes. Or let numbers jump after a gap, as revisions do, and have a recall revoke whatever a later revocation of all would have covered.
