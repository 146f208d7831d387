# A seed of the simulation did not replay

Found when an unrelated fix changed the faults that seed 2 draws.

**How it showed.** `a_seed_replays_exactly_with_or_without_its_log` failed in most runs. With addresses not randomized, the seed had one outcome. The runs first parted in the order of three reads by a node that was being evicted.

**Cause.** `quick_cache` seeded its hasher from addresses. It seems that emptying the cache of chunks woke its waiting readers in that order. No promise depends on it.

**Fix.** The caches use the standard hasher, which follows from the seed.

**Cost.** SipHash for each look into a cache. It was measured only with all other fixes: GETs were 9% slower than on 7524ba6, against 4% in the measurement before it.

**Test.** That test failed three times of three without the fix, and passes with it. Twelve more runs of the seed gave one log.
