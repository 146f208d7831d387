# A tenant's reads wait behind its stalled writes

**Open.** Beside another tenant, a tenant's large chunks, pages and batch keys share one window and one queue. While its writes take
seconds, as on a full cluster, its listings, downloads and batch deletes wait behind them. One run on a cluster that filled up saw a listing take 37 s.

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

The queue is still shared. A window for writes apart from the rest would end that, and has not been tried.
