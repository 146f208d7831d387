# Checking histories: one model for each key, and a search of our own

**Problem.** The fault run must check 10 million operations in minutes, on buckets with versions, holds and
conditional writes. Under faults many writes have no answer, and each of those may apply at any later time or never.

**Options.** Only the last was built.

| Option | Why not |
|---|---|
| A register check with unique values (polynomial) | Sees neither the order of versions, nor holds, nor deletes by id |
| porcupine-rs | An unanswered write has to be entered as one that ends at infinity, so every order of them is a new state. The library is young, and would need the same proof on bad histories as our own search |
| Wing and Gong's search with Lowe's cache, 150 lines, with unanswered writes as optional steps | Chosen |

**What keeps it cheap.**
- Keys change every two seconds, so a hot key has a few hundred events. Old keys are still read, and now and then written.
- A recorder stops changing a key that has five unanswered changes.
- A read that fits is placed at once, an unanswered write that nobody saw is left out unless a condition failed later,
  and a position is skipped if it was reached before with fewer unanswered writes used.

A search that runs out of budget is reported as undecided, which fails the run.

**How we know that it can fail.** Unit tests give it 28 bad histories, each of which passes without its last event, and
compare it with brute force on 20,000 random ones. Its first real subject was MinIO 2025-01-20 (one process, no faults,
two recorders, 9,625 operations): 15 of 1,097 keys failed. Two were read through. In one, an `If-Match` write succeeded
concurrently with the delete of that object and survived it; in the other, two concurrent deletes were given the same marker id.

**Partitions.** All nodes of a dev cluster share 127.0.0.1, and asking the product for an address a node would have shaped
it around its test. Instead each node runs under its own group id, and nftables marks a connection with the groups at its
two ends. That also allows cuts by who opened the connection, which a filter on addresses cannot express.

**Disks.** Full disks need a file system that can shrink under a running node, so isolated rounds use tmpfs. Syncs are then
free, and a killed process loses nothing unsynced in any case. Lost syncs are left to the simulation and to power loss on
real machines.

**Wrong at first.** Three early failures were put down to the run itself. On a second look, two were the system's.
- It expected versions and delete markers in one order, and was loosened to two lists. But S3 sends one order, so the gateway now
  does too, and the check is strict again.
- It evicted a killed node that still counted as up, which then stayed out, and was made to wait. Control now keeps a node out only
  if it renews after the order, and the wait is gone.
- It trusted `node list` right after a start, when that still described the node's previous life, and so wiped a second key
  node of three too early. It waits for the node's readiness first. That stands: control cannot know of a start before it registers.

**What it found first.** An evicted node that returned never took a group again, which left four groups moving for ever. One
flipped bit in the catalog's mark file made a node exit at every start. Segment files planted in a key node's directory, as a
test of the search, were found.

**Cost.** On a busy 32-core machine, checking took 0.3 s for 107,000 operations. A whole round took 2.3 to 2.5 ms of CPU an
operation, nodes and commands included, so ten million need about seven core-hours.

**Gateways that only read.** A gateway reads from its own replica once it has not written to the range for a second. Every client wrote all the
time, so the run hardly reached that path. Now each gateway gets only reads for a quarter of the time, and the share of changes is a third higher
in the rest. A fault also had all eight clients of its node waiting within moments, after which nobody asked that node anything; 25 reads a second
that wait for no earlier answer close that. No build with a planted stale read has been run against the new load, so how much sharper it is has not
been measured. At 7,000 requests a second offered, a round took 1.4 ms of CPU an operation.
