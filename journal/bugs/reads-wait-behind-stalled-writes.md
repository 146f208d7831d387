# A tenant's reads wait behind its stalled writes

Beside another tenant, a tenant's large chunks, pages and batch keys shared one window and one queue. While its writes took
seconds, as on a full cluster, its listings, downloads and batch deletes waited behind them. One run on a cluster that filled up saw a listing take 37 s.

A window doubles once a round, and every timing narrows it, so with turns of seconds it stayed at one turn. It now opens when the timed turn
takes a second. The longest wait of a page in the model, by the chunks in flight and the time of each:

| Chunks | Each | Before | After |
|---|---|---|---|
| 24 | 0.5 s | 9 s | 9 s |
| 24 | 3 s | 60 s | 6 s |
| 24 | 7 s | 168 s | 35 s |
| 64 | 3 s | 126 s | 21 s |
| 64 | 7 s | 315 s | 77 s |
| 64 | 20 s | 320 s | 92 s |

**Fix.** Writes of chunks have a window and a queue of their own. With 64 chunks of 7 s, the longest page takes its own 5 ms, where it took 77 s.
Test: `a_page_does_not_wait_long_behind_its_tenants_stalled_writes`.
