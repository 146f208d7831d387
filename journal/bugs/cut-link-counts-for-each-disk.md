# Cut link counts for each disk

**This is open.** A model-run test of storage found it, with `repro/open/store-one_cut_link_makes_a_sound_node_sick`.

**How it shows.** One cut link counts once for each disk at its far end. A sound node can so turn unready, and its eviction begin.

**The cause, by reading.** `partners` and `cut_off`, in the member's `standing.rs`, count disks.

**A proposed fix.** Count nodes. Nothing was tried yet.

**The test.** `test_one_cut_link_to_a_node_of_four_disks_makes_no_node_sick` is expected to fail.
