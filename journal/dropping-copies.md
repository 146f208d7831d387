# One function decides that a copy may go

**Problem.** Four places each decided whether a node may give up its copy of a live chunk, and control's model had a fifth. Two of them took a failed read for wrong bytes, and [lost](bugs/former-member-drops-unread-copy.md) [data](bugs/old-shard-is-replaced-unasked.md). The simulation counted copies after writes, moves and destructions, so a wrong drop showed only if a disk was lost soon after.

**Decision.** `may_drop` in `repair/duty.rs` takes what the node knows of its own record, and who else holds the chunk. The record is intact, ruined, or an old seat's shard. Hand-overs, shedding, the exchange of shards and the model all call it. Copies that are condemned, written off or without a head on any node are no copies of a live chunk, and keep their own rules. An evicted node still drops on the survey before its eviction, unless its copy may be the last.

## Telling a failed read from wrong bytes

| Option | Verdict |
|---|---|
| Two kinds of damage in the index | A start marks copies without knowing which kind, and the mark may be old, or from the page cache |
| **Read the record again, just before the drop** | Chosen. `Store::is_ruined` did so for write-offs already. Only a marked copy that is not safe elsewhere costs a read |

## An old shard in an unread segment

The index has one record of a chunk, so a reload must choose between two shards, and the store can ask nobody.

| Option | Verdict |
|---|---|
| Keep the old shard | The seat's shard would go instead, and former members have dropped theirs on its word |
| Leave the segment unread | The node is no witness until then, and nobody can fetch the old shard |
| Fetch no shard beside an unread segment | One bad block would stop all the node's repair |
| **Ask at the fetch, as though an old shard were there** | Chosen. The reload then only carries out an exchange that was allowed |

That did not cover a node that moves into a second seat and back to the first while the same segment stays unread. So the reload now [asks too](bugs/reload-trades-a-needed-shard.md).

## The check

The store tells the simulation of each copy that leaves its index. If that was an intact copy of a live chunk, the files must still have `safe` others, or the same shard elsewhere. An exchange of shards needs only `needed`, since the replaced member may have the new one too. The check allows one fewer for a flipped bit in that chunk, and one for each lost disk that has not settled, since the node cannot know of those. It does not judge a chunk whose bytes a repeated write has stored twice.
