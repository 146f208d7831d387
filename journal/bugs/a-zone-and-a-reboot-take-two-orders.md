# A dead zone and a reboot took two `node abandon` orders

Found by a model-run test of 45 nodes at c0a8897b.

**How it showed.** A zone died and one other node rebooted. `status` advised abandoning two nodes. That exited 0, but the same objects got 503 and the job waited. `status` then named the other 13 dead nodes, and abandoning those ended it.

**Cause.** `ranges_without_quorum` named only the voters that are awaited. Once those are abandoned, the search for later voters waits for every storage node that is down.

**Fix.** The command also has each storage node that has been down as long as those, or for `evict_after`. One that went down later may only be rebooting, so the advice names it beside the command.

**Test.** `a_dead_zone_and_a_reboot_take_one_order` failed before. `the_order_that_status_advises_has_every_dead_node_but_none_that_has_just_gone_down` covers the later node.
