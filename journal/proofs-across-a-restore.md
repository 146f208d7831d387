# A restart proof across a restore

**The problem.** A storage node's proof holds only for the very next start, and a restored control has forgotten which that is. So [a restore beside a dead node](bugs/restore-beside-dead-node-stops-ranges.md) stopped its ranges. The danger in keeping the proof is a node that went on from a copy on another machine, and whose old machine is started after the restore.

Only the last option was built. The others were judged on paper.

| Option | Verdict |
|---|---|
| Keep the proof if the new start is its era's first | It vouches for that old machine |
| Store each start in every node's view | A power-up would cost each node a sync for every other. A copy could still commit before any survivor had stored its start |
| Control gathers the starts that nodes have heard of | After a lost end of its log, control may start a node before it has heard the others |
| **Each range's voters tell each other** | The recovery's model can check it, and control needs no change |

**Why it is safe.** A copy has no proof, so it acknowledges nothing until voters that overlap every majority have answered it. Those now keep its start in their own proofs, beside the latest. After the restore, a voter says from which start it has jumped. A majority counts as complete if none of it knows of a start within another's jump. A witness that was rebooted since has either lost its own proof, or has learned the start from the view.

**The clean stop.** A copy that starts after a recorded clean stop asks nobody. If two voters of three stop cleanly and the third dies, nothing that the two can see tells whether a copy of one ran on with the third. So a node gives up the jump before it tells control of its stop, and such ranges wait as before.

A stop whose call got no answer may have been recorded, and that is every stop in a disaster. So the node first sends a stop of a start that does not exist, and goes on only if control commits that.

**A wrong guess.** Four answers of five seemed enough even with recorded stops, since one of them has whatever was committed. That fails with two old images, which five voters otherwise bear.

**The model** restores control beside originals whose copies have committed, and at the end of each run with a dead minority. It loses an entry without the witnesses, and also if a recorded stop may jump. It also found that the first rule counted the jump of a former voter, of which the others no longer say anything, and so left ranges waiting after a move.

**What remains.** A copy of a machine with its memory has a proof, and so needs only a bare majority. After a restore the original may then pass too, if that majority's other voters are all dead. A copy that started under `trust_syncs` or `skip-recovery` is outside the rule, as it was before.
