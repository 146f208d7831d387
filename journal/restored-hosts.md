# A restored control admits only the hosts that were restored

**The problem.** Control learns of evictions and spent tokens from the storage nodes, but needs voters before it can ask those. So any holder of a voter's identity could join first, and fetch every key. Two expected failures showed it.

| Option | Verdict |
|---|---|
| Share no key until the wait ends | A voter that lacks a key cannot vote, and a marked voter leaves only once the others have every key. Either could stop the restore |
| Let a node say that it was restored | A thief can restore the stolen node's own files, under a token of their own. That backup may even be the newest |
| Refuse every other host in the network layer | It is the strictest. But a late voter could then never join a control whose restored hosts are gone |
| **A voucher from the restorer's token** | Built. It needs no new command or option |

**How it works.** `backup restore --control` derives a secret from the token. At its first start the node signs its id and its host key with that, and then erases the secret. Two nodes trust each other if the same key signed both vouchers. Three places ask:

- **Founding.** A node without a voucher that claims a backup, or a running control, counts as silent, and `skip-recovery` goes past it. Taking it for a node with no backup would let two voters with different tokens found two controls. As many hosts as most founders are believed that control runs, so a restore beside a live cluster still joins it. So is a single host, if most of the backup's storage nodes have a lease.
- **Registration.** The leader asks for the voucher, until every disk has answered or is given up.
- **Keys.** Until the wait ends, a key node gives keys only to those that control has let start, and believes such a node only on its pinned host.

**Cost.** A key node that was not restored joins later. Voters that were restored with different tokens wait for each other.

**What remains.** The secret has 64 bits, as a host's number has. Raft's own calls ask for no voucher, so a former voter with a changed program could pose as a leader to a voter that has no state yet. No test tries that, and the manual still says to cut stolen nodes off.

**A disk that is given up** may be the only one that knew of an eviction, and that voter used to join once the wait had ended. Now every key node that has not started by then stays unconfirmed. It gets no key and no start until it shows a voucher, or an operator resumes it. That costs one order for each key learner, since those are never restored. `test_a_voter_waits_for_an_operator_if_a_given_up_disk_may_know_of_its_eviction` shows it.
