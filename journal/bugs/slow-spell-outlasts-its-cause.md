# A load stays unserved long after a slow spell

**Found by** a model-run test of the limits.

**How it showed.** 25 nodes could take fewer packets than they needed for ten seconds. For 20 s after that, a tenth of the usual load was served. Calls nearly doubled, and half the ranges had no leader.

**Cause.** Each caller went on sending to a voter whose queue was seconds long. Dropping an expired call costs that voter nearly as much as serving it, so the queue never cleared, and it stayed over Raft's timeout.

**Fix.** A peer that has left a probe unanswered gets no tries until it answers one. Probes have a budget, and requests for a range that has stopped answering are refused before their chunks are written. [The crowd](../slow-spell.md) has what each gained.

**Tests.** `a_hundred_busy_nodes_recover_from_a_slow_spell`, which served nothing 20 s after the spell, `a_peer_that_answers_no_probe_gets_no_tries_until_it_does` and `a_range_that_has_stopped_answering_refuses_at_once_until_it_is_back`.
