# A busy node that limped was never evicted

A model found it by reading the code, and it was a stated limit before a test showed it.

**How it showed.** Control's judge is told for an hour that one busy node answers after 900 ms. It marked the node, and never called it sick.

**Cause.** [A busy node was excused](../limping-nodes.md), also when its own clients were what kept it busy.

**Fix.** Work no longer excuses waits of 500 ms for probes or 1.5 s for syncs for good. They count at a sixtieth of the usual rate, so the node is sick after half an hour. The thresholds are about six times those for an idle node, and were chosen, not measured.

**Not chosen.** To end the excuse for shorter waits too. A sound node that gets all clients of a cluster can be that slow, and its eviction would stop their service.

**Tests.** `a_node_that_limps_for_an_hour_turns_sick_though_it_is_busy` and `a_busy_node_stays_sound_through_a_long_surge_and_under_waits_that_its_work_explains`.
