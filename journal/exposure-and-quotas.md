# Listing what was exposed, and counting what is stored

## Exposure

**Problem.** The catalog knew names but no key versions, and the stores knew key versions but not which objects are live.

| Option | Cost |
|---|---|
| The sweep logs each copy's owner | Three logs of 6 million names a node, to be sealed, joined and kept through an eviction |
| Ask the stores before the sweep begins | The sweep waits for the catalog |
| Copy the list into rows during the survey | 300 million more rows through Raft, in the job's time |
| **Note the key version at the write, and keep a row only for an exposed version that is later removed** | A few bytes a version. Chosen |

This is exact because compaction and repair keep a copy's version, and only a job changes it. Control works out which earlier versions' data its earlier jobs moved under the
revoked ones. If compaction ever re-keys, this must change with it. The list therefore comes from the catalog's record, and not from what the sweep met.

**Reads.** The audit names chunks, and the catalog names objects. Writing each read to the catalog would put Raft on the path of a GET, and joining on a
key node would hold tens of millions of ids there. So a page has each version's chunk ids, and the command joins them. Its memory grows with the chunks that were read.

Counting the list is all that it adds to a job: with 6 million objects a survey took 2.4 us of CPU for each, against 1.9 without (`scale`, one run). That is 3 s in all.

**Not built.** The bytes of data that was deleted before the fence are not counted by themselves.

## Quotas

Counters in each range would have to be computed for existing data and again at each split. Counting every tenant on a timer would change the view thousands of times a round.
Instead gateways report what they add for tenants with a quota, and control counts only when that could have crossed it. The price is that a quota is soft.
