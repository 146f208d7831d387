# A restore is at least as strict as the control that was lost

**The problem.** Four bugs in one round had one shape: a restored control forgot something that the lost one held against a node or a job. Restores had dozens of tests of single cases, and no test of the promise. The compiler made a restore class each field of the view, but none of a node's record. And a restore copied a fact by calling the code of `node resume`, which also says that a stolen node is back.

**The check came first.** `control/tests/transcript/restores.rs` runs control's random commands. Every 20 steps it restores each earlier state with the present view, and compares two sets of facts in words. It does so again with the newest view on a disk that was given up and turns up late. On the old code, 60 seeds in each of two formats gave these faults:

| The restored control lacked | Times | Known before |
|---|---|---|
| A disk that certificates must list | 2,056 | The later voter's. A few had two further causes |
| With a late disk: a node, or its eviction | 2,518 | No |
| Nothing, but it audited a `node-resume` that nobody gave | 388 | Yes |
| The open job's number | 221 | Yes |
| With a late disk: a cap, a standing order or an overlap | 354 | As a lead |
| That a voter needs its KMS | 128 | As a lead |
| That a node stays out | 54 | Yes |
| An addendum of theft | 24 | Seen once |
| The start of a list's reads | 5 | Yes |

The two further causes were a node that had been evicted both before and after the backup, and a key that an earlier restore had recalled, which is older than its place in the log.

With 300 seeds it also found that a second restore could move the start of a list's reads, if a leak had joined a job that did the work of two. So the view now says which revocations count.

**Options for a node's record.**

| Option | Verdict |
|---|---|
| Move `stays_out` into the view | Logs of seven formats must replay, and they keep it in the record. Both places would stay |
| Put the whole record in the view | It changes with each renewal, and every node stores the view |
| Keep out every evicted node | It is safe, but a node that was only silent would need an order. Views of format 7 get this |
| **Publish the few lasting fields** | An invariant demands that the record and the view agree, and `take_record` does not compile until a new field has a class |

**A late disk can only take rights away.** It evicts a node again unless an operator has let that node back since (`let_back_at`), and a theft outranks even that. It may bring back a cap that an operator has lifted since the restore, as it could a suspension before. That is audited, and is the safe side.

**Wrong guesses in the check.** It first demanded that an abandoned voter keeps `stays_out`, though `abandoned` says more. It also called a later start of reads a fault where the lost control had not known the time, and the restored one did.

**Cost.** The view gains a condition for each key node under a KMS, and for each node that an operator has sent away.
