# The work that failed writes and returning nodes make

**Problem.** On 492 machines, an overload raised `store.put` from 2.6 to 3.7 for each PUT, and `catalog.judge` from 0.01 to 1.0. When a zone returned, each range got about 240 judgements a second beside 75 requests.
Over 1,000 groups moved at once, and 10 to 23 views a second went to every node. All of that goes to the leaders that are already the bottleneck.

The rejected options were reasoned about, and not built.

## Judgements

| Option | Why, or why not |
|---|---|
| Take a chunk unjudged if both peers have it | Garbage that two nodes missed would spread to the third, and then only the scrub finds it |
| Only a few groups compare at a time | A group lacks about one chunk for each range, so nothing would merge. All groups now wait together, and only their lists take turns |
| A fixed rate of calls | The scrub of a full node may need 100 a second, and a busy leader should get far fewer |
| Strictly one call under way | A dead range would hold the queue for 10 s each time that anybody asks about it |
| **One call takes all that wait for a range, and the next follows after three times as long** | Chosen. A turn ends after a second, and each range has one call at most. There is no hedge |

A comparison judges all its lists together, and takes the chunks that got a verdict even if a range is down. A fill asks only about rival copies, and takes no turn.

A comparison that failed came back after 100 ms to 3 s, for as long as it failed. Its pauses now double from 3 s to `compare_every`. They begin again when a member returns or the group changes, since that is when a try can succeed. The offer of a group that is due back follows the same rule.

## Second writes

Hedges are paid from one budget, which every successful question fills. A request asks about six, and a fifth of the requests write a chunk, so that budget could double every write. A coded try that gave up on late members paid nothing.
Both now pay from a budget that only written chunks fill: a tenth, with 32 saved. Without it, the first try goes on. A second write stays free after a refusal, where too many members are silent, for members on trial, and [where a majority was prompt](bugs/writes-wait-for-one-slow-disk.md).

## Moves back, and views

A node gets two groups back at a time, and not eight. Moves back leave half of the allowed moves to rebuilds. To start them only after the node's comparisons was rejected, since one dead witness would put them off for good.

**A wrong guess.** With two at a time, the returned nodes counted as idle, and evening out sent them whole groups beside: 40 moves instead of 20. It now waits while any group moves back.

To answer polls of the view less often would gain nothing. Renewals and writes carry revisions, and a node that sees a later one must fetch it at once. So control makes fewer views instead. While over eight groups move, the fills of groups that lack no member end together, once a second.
Control answers at once, or the node would ask the other voters too. A node whose fill has not ended repeats it. `groups_short` still changes at any renewal, since evicted nodes drop copies by it.

## Counts

| Change | Check | Before | After |
|---|---|---|---|
| The queue | 600 callers ask about one chunk each, of leaders that take up to 3 s | A call for each, by the code, and hedges | One call for each range, and one more |
| Pauses of comparisons | A group fails for ten periods of 30 s | About 100 tries, by the code | At most 20 |
| The budget for second writes | 150 writes, all late | Up to 150, by the code | At most 47 |
| Moves back | Ten nodes return | 80 at once, by the code | 20 |
| Fills that end together | Six of 18 simulated nodes get 180 groups back | Not counted | Under six views a second. One run had 2.3 |

None of these was measured by itself on machines.

## Surveys

A new leader scanned its range again, even if the last had reported. In the overload a proof made 330 `store.confirm` calls a node, against 120.
A finding rests on one snapshot and on the witnesses' answers, and control never knew whether its sender still led. So a scan now goes on after its lead has ended.
That alone would add work, so a new leader first asks the voters whether one has the survey in hand, and then asks that one each second. A node says no once it has lost its lease, limps for a fault of its own, or has found chunks lacking. The new leader then scans, as it does if the node is silent.
With four changes of leader in one scan, the witnesses are asked about each chunk once (`a_scan_outlives_its_lead_unless_its_node_fails`).

## Two leads

**Each new access key rewrites the whole view** on every storage node's disk. That is so, since a restored control learns from there which keys it has lost. The view was 373 KB with 3,000 tenants on three nodes, and a key took 97 ms to add, against 89 with one tenant. Nodes are sent only the change, and a node has one save under way. So it was left. A log of changes would put a second format on the path of every restore.

**Overloaded key nodes end every lease.** One more run did not show that. The key nodes shared one core with four busy loops, and 20 of 40 storage nodes restarted under 1,200 reads a second of a revoked key. The 20 were back in 5.6 s, no other node was seen down, and 9% of the reads failed. Hundreds of nodes were not tried, so it stays a suspicion.
