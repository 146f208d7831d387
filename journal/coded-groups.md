# Placing and proving coded groups

`coding.md` has the codes themselves. This is control's side: where a chunk's shards go, and what a proof asks of them.

## How a gateway finds a code's groups

A gateway draws an origin at random for each chunk. With two or three codes in one cluster it must draw from one code's alone. A restored control has the opposite problem: a disk names a group that control has forgotten, and control must make it again with the right code.

| Option | A draw | After a restore | Verdict |
|---|---|---|---|
| Number origins in one sequence, and draw again on a miss | About 170 lookups for copies, in a cluster that grew from 3 to 1,000 nodes before it got a code | The disk must also report the code. A new cohort could take a forgotten one's numbers under another code | Slow in the very clusters that need coding |
| The same, with a table of cohorts in the view | One lookup | The same, and the table needs rules of its own | A second record of what the groups already say |
| A range of numbers for each code | Two lookups | The number names the code | Chosen |

The figure is arithmetic. A coded origin takes three bytes in a catalog row, where most origins of copies take two. A reader, a survey and the dry run get a chunk's code with no view.

## How large a cluster must be

The first design asked for three zones of three nodes for 3+3, and six zones for 4+2. That is two rules, and neither says what holds for seven zones of one node.

The one rule is that the zones can take a group, with at most two seats of 3+3 or one of 4+2 in each, and that there is a seventh node. Six nodes would hold the shards. But under 4+2 one dead node would then stop every job until an operator brought another, since a proof needs all six seats. With zones of three, two and two nodes, a lost node's shards may crowd a zone, and `status` says so.

Groups are never removed, so six nodes must stay even after the setting has gone back to copies.

## Space

The planner took all groups to be of one size. Just after `code=3+3`, a third of the groups are empty, and years later the groups of copies may be. With equal numbers of seats, the mean is half the true size of the heavy groups. So each store reports its live bytes by code, and the planner counts room in bytes. Each code is evened out, split and limited in its moves by itself. A shared limit could have closed every group of copies at once, and those take the writes that no coded group can.

## "No copy" means "too few shards"

Most of the work was in rules that never named a number. Each said "a witness", and meant one that has the whole chunk.

| Rule | With shards, unchanged | Now |
|---|---|---|
| A group moves in doubt from any witness that is up | It leaves the nodes that have the missing shards, with nothing to decode | It waits until `needed` are up, or the others are abandoned |
| An empty disk joins beside any witness | Four bare mount points join two witnesses, and the group takes writes | They wait for their disks, or for `node resume` |
| A search finds a copy | One shard forbids a write-off for ever | It counts different shards |
| A survey excuses a written-off chunk that every seat denies | The shards that are left block the job | Every seat has answered, and too few confirm |
| A dry run takes a fourth record of a chunk for garbage | It reports deleted data that does not exist | The catalog counts shards |

A job may end on a deputy's shard in place of a dead member's. Repair at first decoded from members alone, so two more losses left a chunk unrepaired until the moves ended, though its certificate counted six shards. A scenario showed it, and repair now asks deputies last.

Exposure lists needed no change. They go by the key versions in an object's row, so they never asked how many shards can be read.

## The oracle

A shard does not say which bytes a client wrote. The simulation's oracle therefore decodes each chunk from the records on the disks, encodes the result again, and counts a record only if it has exactly those bytes. A member counts only with the shard of its own seat.

## What the searches found

Control's model runs with each code. Its seed 399 under 3+3 found a fault that copies had too (`bugs/fill-from-a-start-that-missed-a-destruction.md`). It does not notice a missing check of seats within 400 seeds, so that rule has its own tests in the store.

In an unoptimised build, a coded seed of the simulation takes about 50 s of CPU. Six of the first 48 reached the limit of 120 s and were ended. With a higher limit, none of the later ones failed. One of 19 nodes had not ended after ten minutes, so a coded seed has at most 12.
