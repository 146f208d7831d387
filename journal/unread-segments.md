# An unread segment stops counting before it is erased

**Problem.** One unreadable block in a segment without a footer left that segment unread until its tenant's next job. The node's word on what it lacked counted for nothing meanwhile. So [refills](bugs/unread-segment-stops-refill.md), [drains](bugs/unread-segment-stops-drain.md) and even [jobs](bugs/unread-segments-wait-for-each-other.md) waited for good, and a restarted peer never settled.

| Option | Verdict |
|---|---|
| Give the segment up once comparisons find nothing missing | It lost data once. No peer need list the chunk |
| Give it up once a survey finds every chunk safe | The first plan, and wrong. A survey asks indexes, and reads nothing. In `an_unread_segment_outlasts_a_job_whose_other_copies_only_seemed_sound`, it would pass on two rotten copies, and the only good one would go |
| End a refill in doubt after some time | It needs no format. But the refill would no longer wait for a chunk that is only in that segment, and restarted peers would still not settle |
| **Let the survey end only the doubt, and keep the file** | Chosen |

**Decision.** There are two questions, with different evidence.

*Does the node's list count?* It does once a survey since its start has found the tenant's chunks safe. Each chunk then stands as a write that those members have just acknowledged, so a later loss need not void that survey. Reads and write-offs still take the segment into account, and the node goes on trying to read it.

*May the file go?* Only once the chunks have been read and stored elsewhere. A job's survey counts rewritten copies, and a departure's follows the moves. So those two erase it, and nothing else does.

**Cost.** The file keeps its space until then. Under 4+2 the survey needs all six members, so a refill that began before it can still wait if two sources have such segments. `status` then names one of them.
