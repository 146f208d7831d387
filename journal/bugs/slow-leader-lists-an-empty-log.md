# Under a slow leader, the access log was empty and had no gap

Found by a model-run check of a recorded load, just after a restore. About 700 requests were in no record and no gap.

**How it showed.** Every node was killed, and the key nodes came back first, with clocks that were behind. Until the storage nodes counted as down, `access-log --since` listed nothing, and exited 0.

**Cause.** A silent gateway's gap lasts until now. With no storage node to correct it, that was the key node's own clock, so the gap ended before `--since`.

**Fix.** That end is no earlier than the time which the steady clock has measured, or than `--since`.

**Test.** `test_a_leader_whose_clock_is_behind_hides_no_gap_of_silent_nodes`.
