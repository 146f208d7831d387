# A sound storage node was called sick when the audit could not be written

External script: `known-healthy_node_evicted_for_audit`. Found by a model-run test of the known issues.

**How it showed.** The node's only trouble was "no key node can answer", and in three runs of five the cluster began to evict it.

**Cause.** Every error of a sweep, and every sweep that stood still, counted as the node's own sickness.

**Fix.** A sweep keeps its lack of keys apart from its own failures. That lack is the job's blocker `no-keys`. While any sweep lacks keys, standing still does not count either, since that sweep may hold the others' turns.

**The same elsewhere.** On a key node, an append to one audit chain cleared the trouble of another. Failures are now kept by chain, and lapse after 30 s if other chains grow.

**Cost.** A node that alone gets no keys, as with a bad `custodian.pem`, is no longer evicted unasked. The blocker names it.

**Tests.** `a_sweep_that_gets_no_keys_blocks_its_job_and_makes_no_storage_node_sick` and `a_chain_that_grows_does_not_clear_the_trouble_of_one_that_cannot` fail without the fixes. The script held.
