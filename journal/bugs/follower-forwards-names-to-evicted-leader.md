# A follower passed new names on to an evicted leader

External script: `repro/open/leads-evicted_node_gets_new_names`. Found by a model-run test of earlier leads.

**How it showed.** A leader was cut from the key nodes, evicted, and then cut from a gateway too. Its memory held the names of objects that were written later.

**Cause.** Gateways and Raft left the node out, but a follower that forwards a write, a judgement or a merge did not look.

**Fix.** All three get their leader from one function, which refuses a node that is denied names. The range does not stop, since [its followers replace that leader](cut-off-leader-keeps-its-range.md).

**Test.** `a_follower_passes_no_names_on_to_a_barred_leader`, which counted three such calls before.

**Suspected.** The script's control, in which the gateway's link stays, once found one of 24 later names in the evicted leader's memory. The machine was at about twice its cores. Ten further runs held. The guess is that the gateway had yet to get the view with the eviction, but the cause was not traced.

**Two more ways, both shown by tests.** `node evict` waits for every node that has a lease, so the gateway's view cannot have been old. But a node whose lease had lapsed, as on that busy machine, went by a view without the eviction:

- As a follower it passed calls on to the evicted leader. It now passes on nothing that has names while it has no lease. `a_follower_that_may_have_missed_an_eviction_passes_no_names_on` counted three such calls before.
- Once elected, it sent the evicted voter the entries that it had from the leader before. `a_voter_that_missed_an_eviction_gives_the_evicted_no_entry_once_it_leads` failed before.

| Option for the second | Fault |
|---|---|
| A leader without a lease sends no entries | It could not bring a successor up to date, so a range with one voter down would stop |
| It asks each follower whether that is evicted | An evicted node's word counts for nothing |
| A follower takes entries only with a view as new as its leader's | A follower that is cut off from control would count for nothing |
| **Each append names the members that its leader leaves behind** | One byte an append |

With the last, whoever has an entry from after an eviction knows of that eviction. A lease outranks that word, since it comes with the present view. It is not known which of the two ways the one run took.
