# Estimates of what limits a cluster's size

This is the arithmetic behind the manual's [limits of size](../docs/performance.md#limits-of-size), with the constants of the first builds of format 7. The measurements are from before release 0.3.0, which sends each commit to all of a range's voters at once, so a write costs more calls than they allow for.

Figures for anything larger come from [a model](#the-model), or are arithmetic from the code's constants.

The arithmetic gives each storage node what it has in the reference cluster: 6 million copies (2 million objects of 133 KB), 220 reads/s and
59 writes/s. There are 3,000 tenants and 5 voters, and a small call costs 200 µs of CPU.

## What limits the size

In the order in which a growing cluster meets them:

| Limit | From about | What would lift it (not built) |
|---|---|---|
| [Writes to one range](#a-crowded-range), such as ascending names | 10,000 a second in the model, if its leader has one core | Ranges that are cut by a hash of the name |
| [Work that every voter does](#sizing-key-nodes) | 2,500 nodes, with 8-core voters | Audit chains on a few nodes each; relays for renewals and views |
| [Every node talks to every node](#connections) | A few thousand nodes | Gateways that write to a subset of the groups |
| [A report for each node and job](#disk-reports-and-certificates) | 10,000 nodes, if all tenants leak at once | One report for a set of tenants |
| [The range directory](#the-range-directory) | 16,000 nodes | A directory that is itself kept in ranges; an index of nodes by load |

The view's size and the leases are not limits at 10,000 nodes.

| | 150 nodes | 1,000 | 10,000 |
|---|---|---|---|
| Requests/s | 42,000 | 280,000 | 2.8 million |
| Placement groups, at most | 2,000 | 13,000 | 130,000 |
| The whole view | 0.3 MB | 0.6 MB | 2.9 MB |
| Renewals/s, and their cost on control's leader | 150: 0.03 cores | 1,000: 0.2 | 10,000: 2 |
| Foreground connections of a node | 300 | 2,000 | 20,000 |
| Ranges, by size alone; a heavy load splits them further | 150 | 1,000 | 10,000 |
| Disk reports if all tenants are re-protected | 450,000 | 3 million | 30 million |
| A certificate | 20 KB | 140 KB | 1.4 MB |

Given enough key nodes, a job's sweep does not slow down with size: each node rewrites its own copies.

## Placement groups

A node is in 20 to 40 groups of three, and with several disks each disk is. When growth would leave it fewer, every group *splits* into two halves, which divide its chunks by their ids.
A split copies nothing and refuses no write. The halves then move to the new nodes one by one, so old data spreads as evenly as new: nodes of one size differ by one group at most, if the zones allow.
A new node takes writes as its groups arrive.

- A group can split 12 times, which is enough for 6,000 times the founders. Groups never merge, so a cluster that has shrunk has more of them on each node.
- A cluster that grew under an earlier release needs 10 to 20 groups a node for each time that it added groups, so it may split and move some after the upgrade.
- After many splits, a gateway seldom keeps a copy of what it writes. It then sends three copies over the network, not two.

Data is lost if all three nodes of a group are lost before any is rebuilt. So groups share *triples* of nodes, about three to each, which makes such a loss a third as likely and three times as large.
A lost node is rebuilt by the others in its triples, so a rebuild takes no less time in a larger cluster.

| 150 nodes | Triples | Eight nodes lost at once include a triple | Rebuilding 800 GB beside clients: usual node, worst node |
|---|---|---|---|
| Founded so, also after 50 replacements | 500 | 5% | 10 and 21 minutes |
| Grown from 6 | 600 to 700 | 6 to 7% | 16 to 25, and 38 minutes |
| Shrunk from 180 | 1,100 | 11% | 12 and 17 minutes |
| Founded by an earlier release | 1,500 | 14% | 10 and 14 minutes |

These figures are from the planner alone: `cargo run --release -p keyfall-control --example growth`. The times are what the busiest partner needs at 64 MB/s, which is the limit on two cores. Four cores allow twice that.

## Slow machines

Each node keeps one score for each peer, and takes the best where it has a choice: for chunk reads, new copies, key calls and Raft's followers.

| Score | When |
|---|---|
| Slow | Its calls lately took 1.5 times as long as the same calls to others, or it is very restless |
| Avoided | It refused a call in the last 2 s, or control marks it as behind in a job. It also gives up its busy ranges' leaderships |
| Limping | Control marks it as sick or limping. It gives up all its leaderships |
| Silent | It cannot be reached, or has left a probe unanswered for 200 ms |

Among equal scores, reads go to the node itself, then to the calmest peer, and then to one in the same zone. A machine that is always marked gets few new copies, so the others fill sooner. It still serves its own clients, so give it fewer.

A slow call is *hedged*: it stays open, and a second peer is asked too. That happens once it has taken longer than 90% of its kind, or 96% if no client waits for it. Hedges and retries share one budget, of a tenth of the calls that succeed. Without budget a hedge waits for a second, and
a retry for 300 ms. Calls of one kind share three such retries a second to each peer, and background calls at most three to all peers together. Moving on from a peer that has refused or gone silent is free.

## Overload

A gateway lets 24 requests work at once, and as many more as it admits in 15 ms. Under its usual load the 24 grow to what arrives in 200 ms, up to 64. Others wait, and tenants take turns. A request that is waiting for its client, or has been stalled for 200 ms, does not count. Nor does a read while it waits for a chunk that may be under a revoked key.
Once requests have arrived for 150 to 450 ms faster than it has lately served them, requests that would wait over 50 ms get `SlowDown`, before their body is read. That lasts until nobody has been refused for a second.
A queue that a failover or a burst has left may take 2 s to clear, and nobody is turned away. One that takes longer counts as overload.
So a cluster whose requests take 100 ms even when it is idle serves about 280 a second at each node.

A gateway of a large cluster may have too few requests to reach that limit, so control watches the whole cluster. If the median node's probes of its peers wait over 25 ms for two seconds, it sets one limit for all gateways, in which stalled requests count too.
It moves that limit until the probes wait about 25 ms, and lifts it once the load has fallen. The log of control's leader says when. The limit leaves each gateway three requests and the cluster 512, so it never applies to eight nodes or fewer.

Each call between nodes carries its time left, and a server drops one that has expired before it starts. When all calls, from more than one peer, have waited for 200 ms on end, it drops three in four background calls that
waited over 25 ms, and then clients' calls that waited over 100 ms. It never sheds Raft or leases.

### A noisy tenant

While a gateway serves several tenants, it curbs one that has over 24 requests there, at over one and a half times its usual rate, once they take 20 ms.
That tenant's requests then wait at the gateway, and not inside the cluster in front of others. It loses up to half its rate.

A curb works only on clients that wait for each answer before they send more. So the gateway first holds the tenant's new requests for up to half a second. If more keep coming, the tenant is not curbed.
If they pile up at over 1,280 a second, it puts that test off for half a second, so that an overload is refused promptly.
From 25 storage nodes, curbs apply only while a quarter of the gateways have such a crowd.

Three kinds of tenant can therefore saturate a cluster without a curb:

- One that has fewer than 24 requests at each gateway.
- One whose requests keep coming without answers, as a website's do.
- Sometimes, one behind a load balancer that spreads single requests, since those look the same to each gateway.

Give such a tenant rates:

```sh
keyfall tenant quota acme --bytes 500GB --requests-per-s 2000 --bytes-per-s 200MB
```

The command replaces the whole quota. The rates are for all nodes together, and allow a second's worth at once. Bytes are those of uploads and downloads, so a copy counts only as a request.
Above a rate, requests and bodies are slowed, and a request that would wait over 2 s gets `SlowDown`. Gateways share each rate by their load, and take a few seconds to follow a load that moves.

## A crowded range

A range splits above 1 GiB or 300 requests/s, and each halving takes about 4 s. One key, or the tail of ascending names, stays in one range. A call from each of a thousand gateways would keep that range's Raft waiting.
So in a cluster of 25 or more storage nodes, gateways reach a crowded range through *relays*: other gateways, which merge their calls.

1. The N storage nodes stand in a square. A range's relays are one column of it, so there are at most √N.
2. Each reply says how many requests a second arrive at the range. Once it is crowded, gateways use one relay for each 500 of them.
3. A relay has one call under way for lookups, one for listings and one for commits. It sends equal queries once. A request joins only a call that has not left, so no answer is older than its request.

| Storage nodes | A range is crowded from | Below that, a gateway calls it directly |
|---|---|---|
| 25 to 100 | 4,000 requests/s | Yes |
| 150 | 2,700 | Yes, with three or four calls at once |
| 1,000 or more | 500 | With one call at a time, if it has heard from the range in the last 2 s |

Further calls go through a relay, and so does a direct call that has had no answer for 250 ms (a listing, for 2 s). A relay adds a round trip, and a wait for its call under way.

| If a relay | Its callers |
|---|---|
| Is down, barred, limping or a voter of the range | Use the next node in their row |
| Is late | Probe it, and ask the next only if the probe goes unanswered. For a lookup that begins after 16 ms or more |
| Has had no answer from the range for 4 s | Use the next for 30 s |
| Has a backlog that would take over a second to clear | Get `SlowDown`. It then keeps only enough to fill its calls, until it has refused nobody for a second |

So a range past its capacity goes on serving, and after the first seconds refuses the rest at once. The whole reference load on a bucket of one range gets some `SlowDown` for about half a minute on small machines, until the range has split. Ramp a new load up where you can.
The stages `catalog relayed lookup`, `catalog relayed scan` and `catalog relayed commit` in a node's metrics show how long its relayed calls take.

**Popular chunks** use the same square. After an overwrite, every gateway needs the key's new chunks at once. A gateway that has served the key in the last 10 s asks its row's relay for each chunk,
so no node sends it much more than √N times. That holds for chunks of 256 KiB or more, from 178 KiB on 150 nodes, and for all from 820 nodes on. A gateway asks the holders only once its relay has had time to serve the whole row at 40 MB/s. For 1 MiB on 150 nodes, that is 0.3 s.

## The model

`bench/crowd` runs the real catalog, `net` and Raft on simulated machines, and checks every read. It has no chunks, keys or leases, and control is a stand-in. A run replays from its seed.

```sh
bench/crowd                                  # the six runs below; exits 0 only if no request fails and no read is stale
bench/crowd reference                        # 150 machines that stall as rented ones did
bench/crowd hot-key --kill 50 --step 2       # --help lists the options
```

In the six runs a call costs 0.3 ms at each end, and a machine has 0.6 free cores, or one for ascending names. The load begins all at once. Times are p50 / p99 over the whole run, in simulated ms.

| Load | 1,000 nodes: reads | writes | 3,000 nodes: reads | writes |
|---|---|---|---|---|
| The busiest of a young bucket's 32 ranges, under the reference load; on 3,000 nodes, three times that | 15 / 93 | 18 / 157 | 28 / 290 | 45 / 644 |
| One key, with 15,000 reads and 600 overwrites a second | 59 / 144 | 115 / 259 | 70 / 231 | 142 / 339 |
| 8,000 writes a second to ascending names, and 500 reads of them | 36 / 65 | 96 / 149 | 43 / 107 | 116 / 279 |

Offered 30,000 ascending writes a second, 3,000 nodes commit 9,900 and refuse the others, 99% of them within 8 ms after the first 5 s. With 0.6 cores, 1,000 nodes commit 5,700.

## The range directory

A range holds up to about 4 million small objects, and on average half of that, so 2 × 10¹⁰ make about 10,000, or one for each node. Control lists them all, at 150 bytes each.
An idle range of under 512 KiB moves to the voters of the one before it, if that is as small, and merges into it. So emptied ranges go away.

A node's calls for metadata grow with the ranges that it leads. `cargo run -p keyfall-catalog --example calls -- 20 RANGES` counts them at the reference load:

| Ranges for each node | Calls a second from each node |
|---|---|
| 1 | 615 |
| 2 | 710 |

- A gateway remembers 16,384 routes. Beyond that, traffic over all names misses, and goes to control.
- Each range's leader asks control every 30 s where its voters belong, and each answer looks at every node. At 10,000 nodes that is 330
  calls/s × 10,000 nodes, a hundred times the work at 1,000. After a node comes or goes, all ranges ask within seconds.
- The catalog's proof asks the holders about up to 131,072 chunks at a time, eight calls at once. That is 1,750 copies a call at 150 nodes, but 26 at 10,000, so its cost
  per chunk grows. At 150 nodes a full range makes about 5,000 calls, which at 15 ms each would add 10 s to its scan.

A full range takes tens of seconds to survey, move or split, and serves its clients meanwhile. The catalog's example `full_range` measures that.

## Connections

A node has one connection for each peer and each of three lanes. It opens those for clients' and background calls as it starts, three at a time, to every storage node and to three key nodes,
and uses each at least every 200 s. A connection for Raft opens on need, and closes after 5 minutes unused. So a node of N has about 4N sockets: allow for that in the limit on open files, as the systemd unit does.

About 100 peers a second reconnect to a node that has restarted, unless a call needs the connection sooner. Garbage collection calls eight nodes at a time.

An idle connection holds no read buffer. But thousands of peers have three costs. Each connection has its TLS and kernel state. Calls to one peer are too rare to share a write to the socket.
And they are too rare to tell which peers are slow, since a node half forgets that in 2 s.

All nodes together probe a silent peer, and ask control about slow ranges, 250 times a second each at most. So a node that is back may be passed over for 4 ms times the number of nodes.

## The view and leases

| Entry | Bytes, about | At 10,000 nodes |
|---|---|---|
| Node | 50 | 0.5 MB |
| Group | 16 | 2.1 MB |
| Tenant, with one key version and one access key | 95 | 0.3 MB |

A node fetches the whole view at its start, and then only changes. Either comes in pieces if it has over 32 MiB. If all 10,000 start at once, each voter sends
5.8 GB, and up to three times that if replies are so late that nodes ask the other voters too. Each change answers 2,000 long polls on each voter.

A node renews its 5 s lease every second, together with about 30 others, and the leader commits whatever has queued as one Raft entry. The queue holds 8,192, so at 10,000 nodes
some must ask twice after an election. A revocation waits for every node's acknowledgement: 2 core-seconds on the leader, or a whole lease if any node
has just failed.

## Disk reports and certificates

Destroying a key takes a report from every storage node, even one that held nothing of the tenant. The nodes share a budget of 40,000 reports in
flight, which is 4 each at 10,000 nodes. Re-protecting 3,000 tenants then takes 750 renewals a node: 7.5 million calls, or 1,500 core-seconds on the leader.

Three million reports make control's checkpoint 37 MB, so expect 370 MB at 10,000 nodes. `cargo run --release -p keyfall-control --example reports -- 1000 3000` measures it.

A certificate has about 140 bytes of JSON for each node. Control keeps up to 100 certificates a tenant. Past 2 million reports in all, which is 200
certificates at 10,000 nodes, a tenant's new certificate displaces its oldest: save each one when it is issued.

## Sizing key nodes

Storage nodes spread their calls evenly over all key nodes, whatever their size. The table scales the key nodes' CPU during a job on 150 storage nodes in line with the cluster.
It was taken with an earlier release, which made more key calls than this one, so it errs on the safe side.

| Work | Done by | For each storage node | 150 nodes | 1,000 | 10,000 |
|---|---|---|---|---|---|
| Minting and unwrapping | All key nodes, shared | 0.022 cores | 3.3 cores | 22 | 220 |
| Control, and copies of every audit chain | Each voter | 0.0027 cores | 0.4 cores | 2.7 | 27 |
| Shares of keys, if every read needs the custodian | Each of five voters | 0.009 cores | 1.3 cores | 9 | 90 |
| Audit, in that case | Each voter's disk | 22 KB/s | 3.3 MB/s | 22 MB/s | 220 MB/s |

The last two rows scale the dearest run of `cargo run -p keyfall-keys --example audited_reads` at 30,000 reads a second, a development build on a busy 32-core machine. Learners take none of that work.

- Run five voters, or three in a small cluster, on disks that sync quickly. More voters do not lighten a voter's own work.
- Give the key service twice the cores in the table, and twice that again where the network costs CPU, as tunnels do. Add capacity with
  `keyfall node add HOST --role key-learner`. Each key node gets an equal share, so the smallest sets the limit.
- A key node has two sets of `--threads` threads. One takes handshakes and storage nodes' calls, and the other Raft, leases and other key nodes' calls.
  So too many key calls make requests slow or fail, but leave control about half of the CPU. A voter for which that is too little cannot renew leases, and then no node serves.
- On 150 nodes with uniform reads, a job's first seconds kept up to 2.9 of a voter's four cores busy, half of that outside Keyfall.
- The table is for objects of 133 KB. A job costs the key nodes about 3.4 µs of CPU for each copy, whatever its size, so tiny objects need far more.
- Prefer whole cores to a CPU quota, which stops both sets once key calls have used it up.
- Audit chains grow until they are archived. Half an hour of a job on 150 nodes adds at most 5.9 GB on each voter.
- 1 GiB of memory is ample at 150 nodes.
