# The starting design

These choices were made before any code existed, from arithmetic on measured machine limits: on 2-core virtual
machines a direct-I/O copy ran at 1,313 MB/s (563 on the worst of 150), and one connection at 226 MB/s for
2.5 CPU-s/GB. Where a choice was later built both ways, its own journal file has the numbers.

| Question | Chosen | Passed over, and why |
|---|---|---|
| Who re-encrypts a chunk | Every node, for its own copies | One rewriter that ships three copies and swaps metadata needs a third of the reads and keys. But the 30-minute pace would push about 300 MB/s each way through a 226 MB/s link, take 167,000 consensus writes a second, and race with clients' updates. Re-wrapping alone leaves the data open to whoever unwrapped its keys |
| What wraps a data key | The tenant key, on key nodes only | A cached intermediate key saves nearly every call, but puts a tenant-wide secret on each node and hides single reads from the audit |
| How a revocation spreads | Pushed as a durable fence; silent nodes' leases are waited out | A quorum check on each write needs no clock, and costs each write a round trip |
| Where metadata lives | A Raft library over an embedded store | FoundationDB and TiKV are not one binary and have no known answer to a disk that was rolled back. etcd is a single group |
| How metadata is cut | Ordered ranges that split | Hash shards suit sequential names, but each listing merges all of them, and their number is a guess that a tenant can outgrow |
| Voters in a range | Five | With three, one dead node and one restart stall the range (rule 11) |
| The custodian's boundary | Its own certificate role, inside the storage process | Its own process looks firmer, yet the gateway could still ask it for any content |
| Segment files | One tenant and key version each | Shared files need one sync for everybody, but a purge must then rewrite or puncture other tenants' data |

## Guesses that review broke

- *A restarted voter with a current disk counter need not wait for its peers.* A rollback shorter than one renewal
  passes that check and loses an acknowledged write. Hence rule 11.
- *The custodian can check its output with the data key that it still holds.* A key node that returns bad wraps would
  then ruin all three copies unseen. Hence the second key node of rule 2.
- *A fence is in force once it is on disk.* Writes that were admitted earlier can land after the clean report. Hence
  the draining of rule 1.
- *A wiped key node may vote once Raft has caught it up.* Raft carries no key material, so a new key could vanish.
  Hence rule 5.
- *Twenty minutes is within reach.* The slowest of 150 disks needs 24 for its share when idle. The goal became 30.
