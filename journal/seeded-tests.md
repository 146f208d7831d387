# Seeding the tests that run in paused time

**Problem.** About 700 tests paused tokio's clock, but the product drew fresh random numbers in each run. One [failed CI, and then 11 of 1,200 runs](tests-that-raced.md).

| Option | Result |
|---|---|
| An attribute of our own in place of `#[tokio::test]` | An edit to each test, and a new test can forget it |
| A cargo feature of a crate that all use | Features are unified, so the debug binary would have no real randomness |
| A runner that preloads a library | Children inherit it, and any other runner replaces it |
| **The test program links `keyfall-replay`** | Chosen: one line in each of 24 programs, through a dev-dependency. One test finds a program that lacks the line, and another that the product does not depend on the crate |

Every thread used to start from seed 0, which would give a runtime's workers the same ids. A thread's seed now comes from `KEYFALL_TEST_SEED`, its name, and how many threads had that name before it. The harness names a test's thread after the test.

The price is that the other tests of those programs are seeded too, some property tests among them. They try as many cases as before, but new ones only under another seed.

**Does it replay?** A preloaded `malloc` hashed the sizes of all allocations on the test's thread, for 146 paused tests of the store, the catalog and Raft. In two runs with one seed, all 146 made the same number of allocations, and 131 had the same hash. With another seed, 102 had another hash; 43 of the other 44 are the store's.
In the one of the 15 that was traced, one allocation of 8,502 was a byte longer. The likely cause is the wall clock, from which recoveries take terms and starts. It stays real, since the same programs have tests in real time.

tokio mixes a counter of the whole process into each runtime's seed. So `select!` replays under nextest and the queue, but under `cargo test` only for a test that runs alone.
