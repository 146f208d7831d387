# A gateway outlasts its own disk

**Problem.** Each renewal syncs the disk's counter, and a grant is used only once its fences are stored. So a disk that stood still for ten seconds cost its node the lease, and every client there waited six, though the other nodes had all that those clients needed.
On [150 machines](where-the-time-goes.md), 2,187 requests failed at one such gateway.

## Options

| Option | Why not |
|---|---|
| Renew without the counter, and use the grant for everything | The door would admit copies with no stored fence, and a rolled-back disk would go unseen |
| A second lease in control's state, with its own renewals and expiry | A new command, a format gate and a second meaning of "down". Eight places that ask whether a node is up mean its gateway, among them the gaps of the access log and the floors of open writes. One that was missed would give a wrong answer |
| A gateway's lease that control's leader grants without logging it | A new leader could not tell which dead nodes have one, so it would wait a whole lease for each revocation |
| **One kind of renewal, and two leases in the node** | Chosen |

Only the last was built.

## How it works

If the counter's sync takes over a second, the node repeats its last renewal each second, with the old counter and no new report. It gives those grants to its gateway alone. The store's lease lapses as before.

| | The store's lease | The gateway's |
|---|---|---|
| Guards | The door, data keys, the sweep, leading a range | S3 requests, and the steady clock that their commits carry |
| A grant needs | A newly synced counter | Any renewal |
| It is usable once | The fences of its revision are stored | The node has that view in memory, and has wiped the keys that it revokes |

- **Control's state and log are unchanged.** A node's last renewal bounds both leases, so a node that is down has neither. `Service::fence_up_to` is still the one wait.
- **The node says when an order need not wait for it.** `Leases::fences_in_force` is the stored revision while the store has or may yet get a lease, and the one in memory after that. It travels in the part of a renewal that is not logged. The logged `fenced` and `stored_view` stay what the disk has.
- **A first design raised a floor under the store's lease with each such word.** With revocations that come faster than a slow disk stores them, the store would never have got its lease back. The word is now given only while no grant for the store is awaited, so any later grant needs those fences anyway.
- **Rule 14 needed a guard.** Control notices a lost end of its log from a *stored* fence. A gateway with a forgotten view only in memory could have served on, ahead of control and deaf to it. So a grant that is behind the node's view ends the gateway's own lease for good.
- **A node with a hung disk is now sick, where it was down.** It reports trouble with its lease once the store's has lapsed, and is unready and unsettled. A hung volume of segments already gave that state. A node whose eviction has begun does not renew this way, so neither that nor a job waits longer than before.
- **A sync that fails is as before:** both leases lapse.

One test changed. `a_renewal_that_waited_for_the_disk_beyond_its_lease_does_not_make_a_node_settled` waited for its node to be down, and now waits for that trouble. What it asserts is the same.

## What else could wait for the disk

| | Found |
|---|---|
| The access log | No request waits. A gateway keeps at most 28 MiB, and the rest shows as a gap. Its two other holders store on, and a third replaces the sick node |
| Logging | A thread of its own, which drops lines |
| Stored views and stamps | Tasks of their own. Only the store's lease waits for the view |
| The node's own copies and replicas | Reads are hedged and writes need two of three. A leader hands over when the store's lease ends |
| Blocking threads | Each disk has its own, and no request uses tokio's |

The program's own pages can still be on that disk, which was not tested.

## Numbers

Five nodes, one of whose disks stands still for seven seconds during a job, with 250 requests a second sent to it. One run each, on a busy machine.

| | Failed | Longest read, write in the stall |
|---|---|---|
| ba972fe2, release build | 32 | 3,801, 3,670 ms |
| Two leases, unoptimised | 0 | 475, 328 ms |

In simulated time, a revocation beside such a node takes under half a second once the store's lease has lapsed, and at most a lease before that.

## The stall that was suspected

[Two runs of seven](cost-of-format-7-fixes.md) stalled just after a preload, with all nodes on one disk. The changes since f5124ea0 to `member`, `disk`, `raft` and control's leases were read for a new sync or wait on the path of a renewal, and have none.
A renewal has gained a hash of the CAs and a place that is read once at the start. Control's side has gained a check of the release, in memory. On a request's path, a follower with no lease has stopped passing commits on, which refuses and does not wait. So the likeliest cause is still the shared disk, and two of seven against none of seven is within chance (p = 0.46).
If only storage nodes' syncs are slow, clients now keep their gateways. Writes still need two stores with leases, and every renewal needs the key nodes' syncs.
