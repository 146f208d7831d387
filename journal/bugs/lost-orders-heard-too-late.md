# Control hears of its lost orders too late

**Partly open.** Found by a model-run test of the recall after `node abandon`, on real processes, at 648cac53.

Each case needs two of three key voters to fail: one is abandoned, and another goes back to an old disk. That is beyond the promised faults, but the command is meant for such days.

| Steps | What was seen | Cause, by reading |
|---|---|---|
| Two rotations are lost. Only a storage node that missed them is up. Abandon, `key revoke`, then start the other nodes | The command exits 0. The recall then makes the lost version 3 active, and new writes use it. `status` names no problem | `state/known_keys.rs` takes a later version as it finds it, though a revocation of all came since |
| One rotation is lost, in the same way, and `key rotate` follows | Version 2 is given again. Six of six objects under the lost one stay unreadable after the abandoned voter returns with that key | The same file ignores another fingerprint under a number that it has |
| With `trust_syncs`, a second loss undoes the first recall | Every storage node was still down after 68 s, though restarted. In two runs one term had two successive leaders | Probably the era in `state/recall.rs` |
| A recall waits for one node | `status` first advises abandoning all three, two of which run | Not traced |

**Fix of the first two.** A rotation or revocation waited until one storage node was heard, which may have missed the orders too. It now exits 3 until every storage node is heard, abandoned or evicted, and names them.
`a_storage_node_that_missed_a_forgotten_key_does_not_speak_for_the_others` guards that.

**Cost.** After key voters go on without one, a dead storage node holds up revocations until one `node abandon`. Key numbers could jump after a gap instead, as revisions do, but versions count from 1 for users.

**Left.** The last two rows, which have no test in the project.
