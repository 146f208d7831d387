# One queue for all tests

**Problem.** `.ci/run` had grown to 25 minutes on 32 cores. After the build, three schedulers ran side by side, each blind to the others. The longest lane ran sync removal, the page's tests and then 407 tests of known issues, eleven at a time. Those take about 20 s each, so the lane needs over 12 minutes for them alone, and the other lanes' cores idle once they have ended.

**What a cluster uses.** Measured on a busy machine with the debug build of 0.3.0, as CPU time over wall time, pytest's own start included:

| Tests | Seconds | Busy cores |
|---|---|---|
| 20 known issues, about every 22nd | 7 to 69, median 15 | 0.1 to 0.8, median 0.5 |
| 8 files of clients' tests | 9 to 140 | 0.4 to 0.9 |

So about 700 clusters need about 16,000 s between them, at half a core each.

| Option | Result |
|---|---|
| Two or four cores for each cluster alone | By those figures 17 or 33 minutes, with most cores idle |
| One core for each cluster alone | About 9 minutes, but eight processes then never run in parallel, which hides races, and each burst takes several times as long |
| No pinning, and a limit on clusters | A test of load takes every core that it finds, from clusters that have time limits |
| **Sets of four cores, of which a cluster reserves twice its use** | Chosen. A test that keeps two cores busy has a set to itself, and can slow no other set |
| nextest for Rust, beside the queue | A fixed share of the cores for each, so one idles at the end. The queue takes nextest's list, and runs each test's program itself |
| A cluster for each of the clients' tests | 300 more foundings. A file keeps one cluster, and its HTTP and HTTPS halves are separate jobs |

None of the options was timed as a whole; the figures are sums. Installing packages and tools moved beside the build, and each known issue pays about a second for a pytest of its own.

The head of the queue waits until a set has room for it, or three free cores. Filling gaps with later jobs would put the widest jobs last.

The runner was tried on 32 cores and on 2 with jobs that fail, hang, skip, pass against a strict mark, fail in their teardown, leave orphans, exit 0 in mid-test, and name no test. A job fails unless it reports as many outcomes as it was given tests.

## The first whole runs

In a fresh clone on 32 cores, `.ci/run` took 13 min 20 s beside other work and without the tests' times. With them, on a quiet machine, it took **10 min 59 s**, of which 186 s were the build and the linters. It had taken 25 minutes.
