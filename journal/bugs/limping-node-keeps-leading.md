# A node that half worked kept its leaderships, and was never named

Script: `large-limping_node_keeps_leading`.

**How it showed.** One node ran for a quarter of the time, and p99 at the others stayed at 143 ms. Hung syncs under a key node's `control/`, or of the catalog's rows, were not named either.

**Cause.** Each node judged its own health, and only two volumes were watched. Answered heartbeats kept a leader whose entries did not arrive.

**Fix.** [Peers probe each node](../limping-nodes.md), and control marks one that stands out. Any call to a disk that hangs for 4 s counts, and is trouble after 30 s.
A leader that commits nothing for 1.5 s asks its followers, and steps down if a quorum would take its entries and lacks them. To step down unasked would cost a range its reads whenever followers are full or slow.

On a debug build the script then held narrowly: p99 went from 11 to 45 ms on a busy machine, and the node led nothing. An earlier run was too noisy to count.

**Tests.** With the judge switched off, the `…_is_relieved_in_ten_seconds` scenarios failed, as did those of the eviction and of control's leader. With the limit out of reach,
`a_leader_whose_heartbeats_arrive_and_whose_entries_do_not_is_replaced_in_three_seconds` failed. The hung volumes were seen unnamed, and then named, only on real processes;
the suite has just `a_call_is_named_while_it_lasts` for them.
