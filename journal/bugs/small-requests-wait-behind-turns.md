# A tenant's small requests waited behind its own downloads and listings

**Cause.** A request that waited for a costly step's turn still counted as at work. So the tenant's window for requests narrowed too, and its small requests queued at the gate behind the large ones.
From 154 downloads on they also queued for buffers, in order of arrival, and were refused after 2 s.

**Fix.**

- A request is no load while it waits for a turn.
- While its tenant's steps wait for turns, neither is one that waits for buffers. It may then wait 16 s, since the gateway itself is why they are held for so long.
- Amounts of up to a 1,024th of the buffers go ahead of the same tenant's larger ones.

A first trial had only the first of these, for downloads. Its 300 clients filled the buffers, and 126 requests got `SlowDown`.
Counting a request as idle only while the buffers are under half full was not built. It would leave the wait as it was from 96 downloads on.

## On real processes

Three nodes shared two cores. One gateway had a quiet tenant, and these clients of another, for ten seconds. Each tenant also sent 20 small reads a second. Downloads and uploads had 8 MiB, and listings 1,000 names.
The release builds took turns while the machine's load average was 130 to 380, so only large ratios mean anything. The fix then waited 8 s for buffers. Times are in ms.

| | 0.3.0 | Before: 25839a7d | With the fix |
|---|---|---|---|
| **100 downloads:** the same tenant's median small read | 110 / 128 / 301 | 4.7 / 3.1 / 2.3 | 3.5 / 3.0 / 3.0 |
| Its p99 | 630 / 388 / 666 | 1,472 / 537 / 207 | 79 / 95 / 302 |
| The quiet p99 | 31 / 36 / 43 | 12 / 18 / 11 | 16 / 12 / 11 |
| Downloads finished | 2,175 / 2,292 / 2,696 | 435 / 1,224 / 403 | 700 / 400 / 1,010 |
| **300 downloads:** the median small read | 698 / 327 / 206 | 1,022 / 1,063 / 806 | 5.1 / 3.6 / 2.7 |
| Its p99 | 1,362 / 1,185 / 1,158 | 1,355 / 1,986 / 2,974 | 285 / 238 / 62 |
| The quiet p99 | 35 / 62 / 74 | 27 / 50 / 64 | 26 / 32 / 12 |
| Downloads finished | 3,348 / 2,550 / 2,645 | 1,640 / 1,711 / 1,551 | **1,250 / 469 / 930** |
| Downloads refused | None | 0 / 0 / 146 | None |
| **100 listings:** the median small read | 281 / 362 / 335 | 384 / 190 / 207 | 2.8 / 5.5 / 2.7 |
| Its p99 | 747 / 836 / 734 | 736 / 930 / 780 | 17 / 25 / 84 |
| The quiet p99 | 23 / 23 / 22 | 23 / 31 / 26 | 18 / 34 / 12 |
| Listings finished | 3,549 / 2,764 / 3,069 | 2,511 / 5,063 / 2,007 | **1,425 / 2,446 / 1,979** |

Those runs had a raised priority. Three earlier rounds at the usual one also had uploads:

| | 0.3.0 | Before | With the fix |
|---|---|---|---|
| **300 downloads:** the median small read | 669 / 246 / 187 | 1,073 / 1,087 / 2,023 | 7.8 / 8.8 / 6.6 |
| Downloads finished | 2,229 / 1,512 / 3,701 | 680 / 978 / 545 | **485 / 163 / 198** |
| Downloads refused | 2,973 / 5,150 / 0 | 5,511 / 154 / 218 | None |
| **48 uploads:** the median small read | 2,276 / 789 / 1,986 | 565 / 1,213 / 56 | 4.5 / 14 / 8.8 |
| Uploads refused, of at most 120 | 20 / 10 / 21 | 53 / 40 / 71 | 10 / 10 / 10 |

The buffers hold 38 uploads. The other ten probably began to wait before any step did, and so had only 2 s.

**The busy tenant's large requests pay for it.** Where the gate used to hold them, they now finish at about half the rate. I guess that the gate's bursts kept widening the window for steps.
On these cores, which other programs filled, the downloads mostly kept a sixth to two fifths of their rate in 0.3.0, and once a twentieth.

With 16 s for buffers, 500 downloads ran for 25 s, once. The median small read took 5.1, and none was refused, while 628 finished. In 0.3.0 it took 608, and 9,416 were refused, while 2,584 finished.

`large-downloads_starve_other_tenants` holds: the quiet median went from 3.4 to 9.5.

A second, model-run test used two cores at a load average of 12 to 315. Beside a quiet tenant, 100 downloads ran at 205 / 89 / 50 a second, against 158 / 137 / 112 before and 408 / 659 / 547 in 0.3.0. 300 ran at 211 / 178 / 324, against 203 / 161 / 201 and 362 / 724 / 614. So the fix's own cost is within the noise, but the turns' is not.
It also found a second cost. Stalled uploads now outwait the queue and take all of their tenant's buffers, where they used to be refused. That tenant's downloads fell from 120 a second to 11 until they left. Other tenants were unharmed.

**Tests.** `a_tenants_small_requests_do_not_wait_behind_its_listings` and `listings_that_fill_the_buffers_behind_turns_are_queued_and_let_small_requests_pass` had a p99 of 582 and 1,152 ms while a wait for a turn counted as work.
