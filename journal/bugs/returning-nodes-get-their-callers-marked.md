# Nodes that returned got their sound callers marked

Script: `collapse-returning_nodes_get_their_callers_marked`. Found by a load test on 492 machines, where the marks rose from 36 to 101 within six seconds of five nodes' return.

**How it showed.** Three of 30 nodes restarted, and nine callers needed 12 s to reach them. All nine were marked for cut links, and handed over their ranges.

**Cause.** Whoever named three silent peers was blamed, even if all named the same three. And a silence was 3 s without an answer, though 1,000 nodes ping a failed peer only every 4 s.

**Fix.** Control [blames the node with most broken links](../places-for-marks.md), and for 30 s counts a link to a returned node against that node alone. A silence now also needs two failed pings since the peer's return.

**Cost.** Among 1,000 nodes a broken link is reported after up to 9 s, where it took 3. That is computed.

**Tests.** `nodes_that_return_get_no_sound_caller_marked` failed before. So did `broken_links_count_against_the_few_nodes_at_either_end`, with a hundred callers marked in place of five nodes.
