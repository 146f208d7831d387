# A cut-off node's refusals were in no record and no gap

Script: `repro/open/design-cut_off_nodes_answers_are_in_no_gap`.

**Found by** a model-run test of the design.

**How it showed.** A node that was cut off from the others answered a GET with 503, and the log of that time was empty.

**Cause.** A silent node's gap ended with its lease, as if a node that control does not hear answered nobody.

**Fix.** A second gap follows, with `only_refusals`. It lasts until the node returns, is known to have stopped cleanly, or is down and evicted by an operator. It makes no `read` null.

**Cost.** A dead node looks the same, so every listing names such a gap until it is back or evicted.

**An evicted node that is cut off** could still refuse requests after its gap had ended. A gateway now closes connections once it has had no lease for 75 s, and its gap ends that long after its eviction. It goes on answering while all three holders store its records, so clients still get 503 during an outage of control. One peer is not enough, since that may be cut off and evicted too.

**Test.** `test_a_cut_off_nodes_refusal_is_logged_or_in_a_gap` and `a_gateway_may_refuse_requests_unless_its_last_start_has_stopped_cleanly`. `a_clean_stop_leaves_no_gap_and_a_lost_node_only_its_last_seconds` had asked for no gap after the lease, which was the bug, and now asks for exactly this one. In the fault run, such a gap excuses no request that was served.

`test_the_refusal_of_an_evicted_node_that_is_cut_off_is_logged_or_in_a_gap` shows the evicted node.
