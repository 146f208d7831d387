# Rivals split the vote twice

**How it showed.** `a_leader_whose_disk_hangs_is_replaced_within_three_seconds` failed 15 runs of 300, at 3.4 to 4.2 s.

**Cause.** In a new term a voter waited a random 4 to 7 ticks, doubled after each failure, plus its rank. Chance cancelled the ranks, so two
voters often campaigned in one tick. The traced run had two such splits in a row. Neither the single watcher nor reluctance had to change.

| Change | Failed runs |
|---|---|
| Ranks 0 and 1 no longer share the first tick after a failed probe. This was my first guess: a fault, but not this one | 65 of 2,000 |
| Also, each rank has its own turn, which doubles with each failure, and chance acts only within it | 0 of 2,000 |

**Tests.** That test, seen failing, and two in `core/liveness.rs`, which were not run without the fix.
