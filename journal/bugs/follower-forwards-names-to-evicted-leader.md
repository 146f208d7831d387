# A follower passed new names on to an evicted leader

External script: `repro/open/leads-evicted_node_gets_new_names`. Found by a model-run test of earlier leads.

**How it showed.** A leader was cut from the key nodes, evicted, and then cut from a gateway too. Its memory held the names of objects that were written later.

**Cause.** Gateways and Raft left the node out, but a follower that forwards a write, a judgement or a merge did not look.

**Fix.** All three get their leader from one function, which refuses a node that is denied names. The range does not stop, since [its followers replace that leader](cut-off-leader-keeps-its-range.md).

**Test.** `a_follower_passes_no_names_on_to_a_barred_leader`, which counted three such calls before.

**Suspected.** The script's control, in which the gateway's link stays, once found one of 24 later names in the evicted leader's memory. The machine was at about twice its cores. Ten further runs held. The guess is that the gateway had yet to get the view with the eviction, but the cause was not traced.
