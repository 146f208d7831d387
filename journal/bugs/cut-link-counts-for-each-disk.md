# Cut link counts for each disk

A model-run test of storage found it, with `repro/open/store-one_cut_link_makes_a_sound_node_sick`.

**How it showed.** One cut link counted once for each disk at its far end. A sound node turned unready, and its eviction began.

**The cause.** `partners` and `cut_off`, in the member's `standing.rs`, counted disks.

**The fix.** Partners are counted by `WholeNode`, a type that no disk's id can be mistaken for. A partner is silent if all its disks that share a group are. Once one is, the others are probed.

**The same mistake elsewhere.** `status` listed a `link-cut` for each disk. Each disk had a vote on the time that most storage nodes agree on. And among three nodes, a slow refill was spread because of disks that could take none of its groups. All three are mended.

**The tests.** `test_one_cut_link_to_a_node_of_four_disks_makes_no_node_sick`, `a_partner_is_silent_once_and_only_if_all_its_disks_are`, `status_names_a_cut_link_once_and_by_its_nodes` and `among_three_nodes_a_slow_refill_is_spread_only_over_many_disks_of_its_own`.
