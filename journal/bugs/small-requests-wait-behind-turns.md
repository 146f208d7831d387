# A tenant's small requests wait behind its own downloads and listings

**Open.** A request that waits for a costly step's turn still counts as at work. So the tenant's window for requests narrows too, and its small requests queue at the gate behind the large ones. Other tenants do not.

One gateway of three had a quiet tenant, and these clients of another. Each figure is the latter's median small read in twelve seconds, in ms, in release builds on a busy machine. The quiet tenant's was 3 to 6.

| Clients | With [shares](../windows-as-shares.md) | e873cc1c | 0.3.0 |
|---|---|---|---|
| 64 downloads of 8 MiB | 568 / 5 / 6 / 6 | 18 / 15 | 37 |
| 100 of them | 354 / 709 / 5 / 7 | | |
| 300 of them | 919 | | |
| 64 listings, and 100 | 56, 383 | | |

A trial build did not count a download as at work if its first chunk met a queue. That gave 4 to 6 ms with 64 and 100 clients. But 300 then filled the tenant's buffers, and 126 requests got `SlowDown`, against none. It was dropped. Doing so only while the buffers are under half full was not tried.

48 uploads of 32 MiB at one gateway did much the same in all three builds, probably by filling the buffers: small reads took 1.1 to 2.2 s, and some requests got `SlowDown`.

Test: `a_tenants_small_requests_do_not_wait_behind_its_listings`.
