# A dead zone and a reboot take two `node abandon` orders

**Open.** Found by a model-run test of 45 nodes at c0a8897b.

**How it showed.** A zone died and one other node rebooted. `status` advised abandoning two nodes. That exited 0, but the same objects got 503 and the job waited. `status` then named the other 13 dead nodes, and abandoning those ended it.

**Cause, by reading.** `ranges_without_quorum` names only the voters that are awaited. Once those are abandoned, the search for later voters waits for every storage node that is down.

**Not yet decided.** Naming every down node at once would make it one order, but would also advise giving up a node that is merely rebooting.
