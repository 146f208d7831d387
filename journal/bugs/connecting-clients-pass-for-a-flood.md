# Clients that connect over a few tenths of a second pass for a flood

**Open.** Hundreds of clients that wait for their answers need only a queue. But while they connect, requests keep arriving faster than the gateway serves them, which is all that it knows of a flood.
Once it refuses them, their retries keep the refusals going.

In the model, one gateway serves 1,000 requests a second, and a refused client tries again after 50 ms. These are the times to connect, of 0, 70, 140, 280, 420 and 700 ms, with which some were refused:

| Clients | Beside another tenant, with [windows of a fixed size](../turns-by-cost.md) | With [shares](../windows-as-shares.md) | Alone, with either |
|---|---|---|---|
| 300 | None | None | From 280 |
| 600 | 280, 420 | 420 | From 140 |
| 960 | From 280 | From 280 | From 140 |

So clients that connect at the same moment are queued. The others cannot be told from a flood at twice the peak until they stop coming, and the gate's tests want that refused within about 200 ms.
[What was tried](drain-lets-a-flood-pile-up.md#what-was-tried-against-it) trades one for the other.

The test's clients send 1,920 requests a second for half a second, and over 900 of them must then wait. Until they stop, a flood of that rate sends the very same requests. So no rule can queue them and also refuse that flood within 200 ms. Early refusal was kept, since it protects the other tenants.

Test: `hundreds_of_clients_that_take_half_a_second_to_connect_are_queued`.
