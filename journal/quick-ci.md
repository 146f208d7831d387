# Running CI's steps side by side

**Problem.** `.ci/run` took 26 to 30 minutes on 32 cores, and most of the cores were idle. Each step waited for the one before it, `cargo test` ran its programs in turn,
and the tests of old formats took turns at their fixed ports.

| Option | Result |
|---|---|
| `cargo nextest`, which schedules single tests from all programs | Chosen. The Rust tests took 177 s and 206 s, on a machine that was busy with other builds |
| A network and process namespace for each test (`.ci/isolated`) | Chosen. Fixed ports no longer clash, and a failed test leaves no node running |
| Three lanes after the build, and the linters beside the build | Chosen. Clippy has a target folder of its own, or it would wait for the build's lock |
| Four workers for the clients' tests, a file each | Chosen. In one process they were the longest lane: 628 s on the busy machine |
| Moving sync removal and the open bugs to a nightly run | Not taken: no check may go |
| More than 12 real clusters at once | Not tried. Without namespaces the tests have 12 blocks of ports |

From an empty `target` on 32 quiet cores, with the system packages installed and the crates fetched, 13e44177 took 542 s: 188 for the build, 182 for the Rust tests, and 256 for the open bugs, whose lane ends last.
With the open bugs behind the Rust tests, a919c6cd took 641 s beside another build. One test failed in each of those runs, and neither shortened its step.

Each change's gain was not measured alone on a quiet machine.

The README's test command is now `cargo nextest run --workspace`, which CI calls. It skips documentation tests, so CI runs those apart. `cargo test --workspace` still runs the same tests.

`cargo deny` checks licences, sources and duplicate crates. The 22 duplicates that dependencies bring today are listed, so only a new one fails. Advisories need a database from the network, so CI does not check them. `cargo deny check advisories` was run once, on RustSec's database of 1 January 2027. It found no vulnerability and nothing unsound. It called two crates unmaintained: `chrono` (RUSTSEC-2026-0543), which s3s brings, and `humantime` (RUSTSEC-2026-0542).

A machine with fewer than 16 cores runs the lanes in turn, since tests with time limits would starve each other.
