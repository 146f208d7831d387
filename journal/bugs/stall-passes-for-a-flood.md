# What a stall kept away passed for a flood

**Fixed.** A steady load of about 210 requests a second at each of three gateways got `SlowDown` after one node was stopped for 1.2 s, though its queue would have cleared in under a second.
On busy cores, 216 requests were refused after one of seven stalls, and 181 and 356 in two runs with a job. On eight cores, and on two, seven stalls each passed. Release 0.3.0 refused none in 17 stalls.

A busy gateway reads the waiting requests over several ticks. They then keep arriving faster than it serves them, which is all that it knows of a flood.
The model shows this alone as well as beside other tenants, once the reading takes 200 ms. The real runs were not traced, so this is their likely cause only.

If requests are under way and nothing happens for 0.25 to 2 s, the gate expects one and a half times the usual arrivals of that time, and counts only those beyond them towards an overload.
A first form did not ask for requests under way, and so also took a pause of the clients for a stall. It refused nothing in ten real stalls, but may have delayed the refusal of a flood in [one run](../windows-as-shares.md#a-second-look). The final form has run only in the model.
It misses a stall that begins with no request under way, as did one of four in the model. That is then [the open bug](connecting-clients-pass-for-a-flood.md) of clients that connect.

Tests: `what_a_stall_kept_away_is_no_flood_though_it_is_read_slowly`, `a_flood_that_follows_a_pause_of_its_clients_is_refused_at_once`.
