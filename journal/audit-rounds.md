# Getting an audit entry onto two disks

**Problem.** Every read of a chunk that is not yet rewritten waits for an entry on two key nodes: up to 30,000 a
second, beside the sweep's batches. Chains reach millions of entries in one job.

The author keeps its chain's tail in memory, and one task for each holder, itself included, sends whatever has
queued. An entry is committed when any two have synced it, so a slow local disk is hedged like a slow peer.

| | First version | Now |
|---|---|---|
| Voters that get a round at once | Two | One. The rest after 12 ms without a commit, or every 200 ms |
| Rounds of a busy chain | Back to back | Twice the round's own time apart, 6 ms at most |
| Unwrap calls in flight on a storage node | Three | One, spaced in the same way, 8 ms at most |
| A client's hedge | 8 ms or more, from the network's mixed latency | 20 ms or more, from that kind of call's own |

I took calls for cheap. On real 2-core machines a small round trip cost about 450 us of CPU, and key nodes used 35% of
a core, and as much again in the network, for 8% of the reference load. The second column answers that; its effect
there is not measured here.

`cargo run -p keyfall-keys --example key_speed`, in the dev profile, runs three key nodes and 16 clients on 8 threads of
one process, with TLS and real syncs, in closed loops. The machine had 32 cores and a load average of 180 to 230, so
these show only that the order of magnitude is right. One run each; the second had four times the readers.

| | First version | Now |
|---|---|---|
| Keys for 3,000 tenants, then a second version for all | 0.9 s, 0.8 s | 8.3 s, 0.8 s |
| Sweep alone, copies/s | 842,000 | 345,000 |
| Audited reads alone, a second | 12,600 (p99 150 ms) | 35,600 (p99 30 ms) |
| Both at once | 179,000 and 9,400 (p99 40 ms) | 319,000 and 27,200 (p99 45 ms) |
| Verify | 0.15 s for 116,000 entries | 2.7 s for 3.0 million |
| List all of them; list a tenant with none | 0.6 s; 1 ms | 8.0 s; 2 ms |

The code that makes keys did not change between the runs, so the 8.3 s is probably the shared disk. The sweep's drop
may be the load or the spaced rounds; the runs cannot tell.

**Torn or tampered?** A start must cut off a torn write, but cutting at the first bad frame would erase evidence. The
length has its own check, and only an incomplete frame or a zeroed sector counts as torn. Any other damage freezes the
copy until an operator has it replaced. A test then found that a frozen copy listed its short chain as if it were
whole; it now defers to another voter.

**A certificate names only heads that two nodes hold.** The author's own tip can be lost with its disk, and would then
look like tampering for ever.

## The tests can fail

These checks were taken out together, in one run.

| Taken out | Test that failed |
|---|---|
| Rule 2: another key node checks the wrap | `rule_2_the_check_waits_for_a_second_key_node` |
| Rule 5: a majority before first use | `rule_5_a_new_key_is_synced_on_a_majority_first` |
| Rule 5: the vote gate | `rule_5_a_node_votes_and_reports_only_once_it_holds_every_key` |
| The second audit copy | `a_release_waits_for_any_two_disks_and_no_third` |
| The lease | `nothing_leaves_without_a_lease` |
| The last look at the view, on a key node and in the cache | `a_call_that_is_under_way_at_the_fence_gives_nothing`, `keys_that_were_on_their_way_at_the_fence_are_dropped` |

## A majority, and no timers

Two syncs are no majority of five voters, so an entry now needs a majority. The author also lost its own hedger and its timed gap:
every voter gets every round at once, and rounds run back to back.

`key_speed` on 4 threads of the shared 32-core machine while others built on it, two runs each, taken by turns:

| | With the hedger and the gap | Without |
|---|---|---|
| Audited reads a second, 512 readers | 32,700; 33,000 | 47,000; 41,600 |
| Their p99 | 29 ms; 29 ms | 23 ms; 24 ms |
| Sweep alone, copies a second | 565,000; 594,000 | 589,000; 539,000 |
| CPU of the whole run, with more reads done without | 101 s; 96 s | 110 s; 100 s |

Without them a voter makes more calls and syncs, which these closed loops on one machine may undervalue. It was not measured on real machines.

**A damaged copy.** Setting it aside and fetching it again would stall reads for as long as the chain takes to copy, and would let
`audit verify` pass after tampering. The author begins a new chain instead, which takes one round, and the copy stays where it is.

**Archiving** takes whole chains, so that what stays on a key node still verifies from its first byte. The view names the archived
heads, so a node that was down erases its copies too, and no node fetches them back.
