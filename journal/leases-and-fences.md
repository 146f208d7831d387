# A lease is granted at once, and used only after the fence

**Problem.** Revocation must return only when no node can use the old key, yet within a lease and a second when any one node is
dead, control's leader included. The starting design says that renewals "need the latest fence".

**Options.** These were reasoned through; only the last was built.

| Option | Why not |
|---|---|
| Refuse a renewal that does not acknowledge the latest fence | With revocations arriving faster than a node stores them (3,000 tenants, one after another), a healthy node is always one behind and loses its lease |
| A new leader waits a whole lease before any revocation returns | A frozen leader then costs the election and a full lease, with no room in "a lease and a second" |
| Commit each acknowledgement | A commit more on the path of every revocation, for a fact that a new leader hears again within a second |

**Chosen.** Every renewal is granted, with the revision at which it was applied. The node uses the grant only once it has stored
that revision's fences. So a revocation has only to outwait the grants before it. Each replica notes on its own clock when it
applied a node's last renewal, which is always later than the node asked for it, so any replica can bound any lease. Acknowledgements
live in the leader's memory and cost no sync of the disk counter: a disk that loses its fence registers again, and gets the view
before any lease.

**Checked by** `tests/group/fences.rs` in `keyfall-control`, in simulated time: a node that renews but cannot store the fence, a node
that is cut off, and a frozen leader, where no other node's lease lapses.

**The counter file** has two slots that are written in place. Replacing a file needs free space, and a node with a full disk must
keep its lease to be swept.
