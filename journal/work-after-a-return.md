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
Both now pay from a budget that only written chunks fill: a tenth, with 32 saved. Without it, the first try goes on. A second write stays free after a refusal, where too many members are silent, and for members on trial.

## Moves back, and views

A node gets two groups back at a time, and not eight. Moves back leave half of the allowed moves to rebuilds. To start them only after the node's comparisons was rejected, since one dead witness would put them off for good.

**A wrong guess.** With two at a time, the returned nodes counted as idle, and evening out sent them whole groups beside: 40 moves instead of 20. It now waits while any group moves back.

To answer polls of the view less often would gain nothing. Renewals and writes carry revisions, and a node that sees a later one must fetch it at once. So control makes fewer views instead. While over eight groups move, the fills of groups that lack no member end together, once a second.
Control answers at once, or the node would ask the other voters too. A node whose fill has not ended repeats it. `groups_short` still changes at any renewal, since evicted nodes drop copies by it.
