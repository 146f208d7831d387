# Health is what a node can do

**Problem.** A node was healthy if it renewed its lease. One whose syncs failed, or that reached only the key nodes, stayed up for ever,
held up a job, and `status` said that the sweep was running. One cut link to control's leader stopped a survey's report.

| Question | Options | Chosen, and why |
|---|---|---|
| What a sick node does | Give up its lease, and be treated as down; keep it, and say what fails | The second. It may still be the only source of a chunk, and a silent node names no cause |
| Who judges | Peers accuse it (needs votes, and a cut-off node accuses everyone); it speaks for itself | Itself. For links, it blames itself only if most of its partners are silent for longer than dead ones could stay up |
| Where the word is kept | The leader's memory; the replicated state | The state, sent whole with each renewal. A sound node's takes about ten bytes. Only changes reach the view |
| Timing `evict_after` | Each replica's own timer (a restart or snapshot begins again); the wall clock (a jump or an outage evicts at once); control's steady clock | The last |
| Reports past a cut link | A relay call for each in the caller; the voter that is asked passes it on | The voter. Callers already try other voters, so they need no change |
| A voter's address | The config always wins (a voter that moved is lost to nodes with old configs); the view always wins (as before: no cluster after all have moved); try both | Both, in turn, and only while the voter is silent |

A full disk is kept apart from sickness, since it tends to strike all nodes, and an eviction would fill the rest. A sweep that hangs reports
no error, so one whose figures stand still for 30 s counts as trouble.

**A sick key node is not evicted.** That would cost a vote for good, and no job needs it: a destruction waits only for the voters that are fit. `e3_a_job_is_certified_…` makes each
voter sick in three ways, and fails without that rule. A key file that hangs gave no error, so a step that takes 30 s now counts as trouble.

**A segment that stays unread,** as after the two [lasting read errors](reading-store-and-repair.md), is the sweep's trouble. `e2_a_file_that_stays_unread_…` sees the node and the
file named, and the job end unaided after `evict_after`. It uses a file that cannot be opened, and not those very errors.

**Weakness.** If only one node is still sweeping and the audit cannot be written, that node looks sick, and is rebuilt after `evict_after`.
That costs work, but no data.
