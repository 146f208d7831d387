# Leaders clock hides reads

**This is open.** A model-run test of recent fixes found it, with `break2-slow_key_leader_hides_gap`.

**How it shows.** A wrong clock on control's leader can make `read` wrongly false. If it is behind, a dead gateway's gap ends too early. By a reading of the code, if it is ahead, the revocation is dated late, and without `--leaked-at` the first reads after it are missed.

**The cause, by reading.** `log_bounds` takes `down_since` from the leader's own clock, while records go by the storage nodes' time.

**A proposed fix.** End such a gap no earlier than `covered_to + UNSTORED_AT_MOST`. Nothing was tried yet.

**The test.** There is none yet.
