# An unused join token could not be withdrawn

A model-run test of the promises found it.

**How it showed.** A new key node's token leaked before its first start. `incident open` and `node evict` said that no node had that name. The token then admitted a host, which got every live key.

**Cause.** Control first hears of a node when it registers. Until then only the cluster's folder knows its id.

**Fix.** If control does not know the name, both commands take the node from the folder, and control adds it as evicted by an operator. The first order is then repeated, so a node that joins in between is handled as any member is. Certificates list no disk for a node that never started, unless it is reported as stolen, or control was restored and may have forgotten it.

**Not chosen.** To have `node add` tell control, since it must work without a cluster. To skip the incident's other steps: the token holds an identity that the CA has signed, and control cannot see what was tried with it. An operator who knows better uses `node evict`.

**Cost.** The name is used up, and the order needs the cluster's folder.

**Tests.** `a_withdrawn_join_token_makes_no_host_a_member` and `an_unused_join_token_is_withdrawn_by_an_eviction_or_an_incident`.
