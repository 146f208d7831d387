# Leaders clock hides reads

A model-run test of recent fixes found it. It has no script.

**How it showed.** A wrong clock on control's leader can make `read` wrongly false. If it is behind, a dead gateway's gap ends too early. By a reading of the code, if it is ahead, the revocation is dated late, and without `--leaked-at` the first reads after it are missed.

**The cause, by reading.** `log_bounds` takes `down_since` from the leader's own clock, while records go by the storage nodes' time.

**The fix.** [One slow clock made reads after a leak `read: false`](wrong-clock-hides-reads.md) has it, and its tests.
