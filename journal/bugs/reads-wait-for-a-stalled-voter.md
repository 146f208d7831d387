# Reads waited 700 ms for a voter that they did not ask

**Found by** a model-run test of the fixes for the overload, before their release.

**How it showed.** Beside one frozen node or one cut link, about one GET in a hundred took 700 ms, if its object was being overwritten. The worst had been 110 ms.

**Cause.** A question without retries waited out its limit when only a stalled peer was left to ask. Its caller had a quicker way, through the leader.

**Fix.** Such a question ends at once, as it does when its last peer is silent.

**Test.** `a_peer_that_answers_no_probe_gets_no_tries_until_it_does`.
