# A request's profile in an optimised build

**Problem.** A request should cost 70% of the CPU that it did in 0.3.0, and [it cost 100%](cheaper-requests.md). Peak rates should be twice the better peer's.

**Both are missed.** A read now costs 94%, and a write 95%. Keyfall serves 1.5 to 1.9 times as many requests as the better peer.

## Where the time goes

`perf` sampled five storage nodes of e873cc1c, built for release with frame pointers and without link-time optimisation, on a busy virtual machine. That machine counts no instructions, so those are from callgrind.

| Percent of the samples, one run each | GET 4 KiB | PUT 4 KiB | GET 128 KiB | PUT 128 KiB | Reference reads | Reference writes |
|---|---|---|---|---|---|---|
| Socket calls | 19 | 10 | 19 | 12 | 14 | 8 |
| Reading, writing and syncing files | 0 | 12 | 9 | 11 | 6 | 14 |
| Sleeping and waking | 5 | 7 | 5 | 5 | 13 | 15 |
| All code outside the kernel | 73 | 68 | 64 | 70 | 64 | 60 |

**The cause of the miss is that nothing is large.** A small GET runs about half a million instructions outside the kernel and allocates 264 times; a small PUT about two million and 826. The samples fell in 7,933 functions, with 6 MB of code on 4,328 pages. At a fixed rate of small objects, `memmove` had 3%, and no other function outside the kernel had 1.5%.

The largest parts follow from the protocol. A GET makes 4.8 sends. A PUT makes 12.7 sends and 6.4 syncs, and passes through openraft on five nodes, whose core, streams and applying have 18% of it. An idle cluster of six storage nodes takes 0.2 cores, about a tenth of what the reference rates take. A quarter of that is threads that sleep and wake, and the rest is many small things.

## What was kept

Each change's own gain is the share of the samples that its functions had before and after, in two clusters at once, one run each. Differences of 0.1 are noise.

| Change | Why | GET 4 KiB | PUT 4 KiB |
|---|---|---|---|
| jemalloc trims a thread's cache once in 4 MiB, not 64 KiB. The share is the allocator's, so the next row is part of it | One request passed the old step | 3.3, 2.1 | 3.5, 2.4 |
| A thread keeps its buffer for large socket reads | Each message over 4 KiB took and freed an extent | 1.1, 0.4 | 0.9, 0.2 |
| Encoding jumps to the format that a field names | It tried each from the first: 5.6 passes for a lookup's reply, 6.9 for a commit | 1.2, 0.9 | 1.7, 0.8 |
| Lookups and reads of up to 256 KiB get a task only if they wait. The share is of making and ending tasks | A GET made 3.4 tasks | 1.6, 0.7 | 1.6, 1.5 |
| The signing key is kept beside its secret | Deriving it was eight of ten HMAC steps | 2.0, 1.7 | 0.7, 0.6 |
| Rare calls leave the hot futures. The share is of all copies and wipes | Those were 4 to 9 KB | 4.9, 4.7 | 4.0, 3.8 |
| A peer that was not slow is scored without the clock | A GET scored peers 26 times. **No gain shows, so it was reverted** | 0.85, 0.78 | 0.30, 0.28 |

The allocator's option for cached blocks of 256 KiB went, since jemalloc 5.4 caps them at 32 KiB. That answers [an open question](allocator-and-build.md). Without the socket's buffer, the new step alone took the allocator and page faults from 3.6 to 2.6 for a GET, and from 3.8 to 3.0 for a PUT.

## The result

f5124ea0 and 9e736703 both had thin link-time optimisation and 16 codegen units. They ran at the same time on a quiet machine, since its host moved runs in turn by a quarter. No request failed, and no answer was wrong.

| CPU a request, µs, three runs | 0.3.0 | 9e736703 | Ratio of medians |
|---|---|---|---|
| `bench/everyday`'s fixed rate, each on its own cores | 1,237 / 1,187 / 1,214 | 1,154 / 1,085 / 1,143 | 0.94 |
| `bench/reference-load`'s reads, on the same cores | 1,241 / 1,147 / 1,180 | 1,167 / 1,098 / 1,112 | 0.94 |
| Its writes | 6,000 / 5,173 / 5,838 | 5,679 / 4,887 / 5,561 | 0.95 |

An earlier set, with only these changes and a few others, gave 0.94, 0.92 and 0.94. In it `DURATION=3s bench/side-by-side` ran for each store in turn:

| A second, three runs | 0.3.0 | With these changes | MinIO | SeaweedFS | Over the better peer |
|---|---|---|---|---|---|
| GET 4 KiB | 22,770 / 25,987 / 26,137 | 27,027 / 29,493 / 30,589 | 15,800 / 14,522 / 17,157 | 15,361 / 16,074 / 14,780 | 1.87 |
| PUT 4 KiB | 4,570 / 6,755 / 6,551 | 5,863 / 6,780 / 7,065 | 1,144 / 1,159 / 1,207 | 3,954 / 4,004 / 3,530 | 1.71 |
| GET 128 KiB | 11,789 / 12,593 / 12,369 | 11,739 / 13,158 / 13,088 | 8,865 / 8,393 / 9,772 | 8,246 / 8,909 / 7,342 | 1.48 |
| PUT 128 KiB | 3,180 / 3,476 / 3,415 | 3,185 / 3,449 / 3,687 | 889 / 641 / 860 | 2,347 / 2,651 / 2,055 | 1.47 |

Keyfall's servers used about 9 of their 12 cores, and the peers' about 11, so 32 connections do not fill them. For each request they took 0.40 to 0.57 of the better peer's CPU.

## Tried, and not kept

| | |
|---|---|
| Linking the sampled functions side by side, and also mapping them in huge pages | I expected a tenth. Four clusters at once, one run: from 9% less to 15% more, and two copies of one build differed by up to 16% |
| `opt-level = "s"`, for less code | In turns, three runs: 6 to 14% more CPU at the fixed rate, and 11 to 18% more for a read |
| Disk threads report through the sockets' poller, which wakes one worker and not two | In turns: a write took 5,444 / 6,741 / 7,141 µs against 5,564 / 7,150 / 7,799. Reads, which it cannot touch, moved by up to 7% too. A sync's answer would also wait behind a busy worker |

## The guided build

It was not timed again, so [its 14 to 28%](allocator-and-build.md#a-profile-guided-build) stand from a7bc6f8. Only `deploy/release-archive` builds so. The README's `cargo install` does not, and CI never runs that script.
One try merged the counts with the system's `llvm-profdata` 14, which cannot read them; the script checks for that, and my own steps did not. In the next, the script's instrumented build took 9.5 minutes beside two other builds, and its training ran. My limit of 17 minutes then ended the guided build.

The guided build is the largest gain left. Still untried are leaving the load generator out of the profile, and moving functions' cold parts away.
