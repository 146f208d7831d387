# Several disks cut requests at stop

A model-run test of storage found it, with `repro/open/store-several_disks_cut_requests_at_stop`.

**How it showed.** A node with several disks cut its requests 45 s after SIGTERM, whatever `stop_timeout` was, and did not stop cleanly then.

**The cause.** Only such a node had a limit on its stop, and that was a fixed 45 s.

**The fix.** Every node stops under one `StopLimit`. Clients get `stop_delay` and `stop_timeout`. The node's own 45 s begin once they have finished, so a hung disk without clients holds the process no longer than before.

**What failed on the way.** At first every disk took the lock that stands for having clients, so only one could start.

**What was not done.** One disk and several start and stop through the same `serve`. A node with one disk still restarts as a whole process, which also ends calls that hang.

**The cost.** A node with one disk now also gives up a clean stop after those 45 s, and logs that.

**The tests.** `test_a_node_of_several_disks_finishes_a_long_upload_as_it_stops` and `the_nodes_own_time_begins_once_its_clients_have_finished_or_had_theirs`.
