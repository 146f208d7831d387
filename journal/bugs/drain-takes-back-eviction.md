# A drain took back an eviction

External script: `operator-drain_takes_back_eviction`. Found by a model-run test of the operator's tools.

**How it showed.** `node drain` for a node that was still being evicted exited 0. The node got keys again and served clients.

**Cause.** A second departure replaced the first one's reason, and the bar on keys is derived from that reason.

**Fix.** `State::check_change` refuses the drain and names `node resume`. The state machine asks it from format 4, and the leader asks it
before it proposes in earlier formats. It costs nothing.

**Test.** `a_drain_does_not_take_back_an_eviction` in control's `state` suite failed before the fix and passes with it. An older test had used a drain
to lift the bar, and now uses `resume`. The script held.
