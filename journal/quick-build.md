# A release build in three minutes

**Problem.** In 0.3.0, `cargo build --release` took 40 minutes on 32 busy cores, and `cargo install` 41 on mostly idle ones. Over half went to the last crate, most of it on one thread.

| On 32 quiet cores, one run each, with the crates already fetched | Time | Core-minutes |
|---|---|---|
| `cargo build --release` | 166 s | 50 |
| `cargo install --git`, from a local repository | 176 s | 48 |
| `cargo test --workspace --no-run`, without incremental builds | 171 s | 70 |

The last crate takes 75 s of the release build, which includes the parallel link-time optimisation of everything. The next longest is control, with 45 s, of which 27 are on one thread.
The debug build of 0.3.0 took 335 s and 100 core-minutes in CI. The linters ran beside it there, so the true gain is smaller than these figures suggest.

## What was slow

I added up the sizes of the symbols in each crate of an unoptimised build, by function name (`nm -S -C`). The program had 94 MB of code, in 415,000 functions.

| Cause | How it showed | Remedy |
|---|---|---|
| async-trait's `where` clauses turn off the compiler's cache of auto traits | `cargo check` of the gateway took 138 s on a busy machine | The S3 operations are boxed in functions with no such clause. An incremental check then took 3 s |
| An async function is compiled in each crate that polls it, and optimised crates share no copies | The node's crate had 7 MB of code, mostly its parts', and the last crate polled the same future | The node, control, the ranges, repair and the load tool return boxed futures from plain functions |
| `Net::call` was generic down to the socket | 207 copies of the transport, of over 16 KB each | Only encoding and decoding know the type (`net/message.rs`) |
| So was the search for control's leader | 46 copies of the hedging loop in the admin API | The loop takes its tries as `dyn` |
| Tokio compiles four tasks for each spawned type | 276 in control, from its 56 handlers | They spawn one boxed type |
| The command line's retries were generic in the answer | 41 copies | The answer is decoded afterwards |
| One codegen unit gives a crate one thread | | The default has 16. The profile `archive` keeps one, for `deploy/release-archive` |

The changes were not timed one by one. With the first and the last alone, a release build took 978 s with 8 jobs on a very busy machine, and 703 of them went to the last crate.
No other `#[async_trait]` was changed, as no crate's front end stood out afterwards.

**Wrong guess.** Boxing `Net::call`, the catalog's `submit`, and the replicas' `fetch` and `write` brought the gateway's check only from 138 to 100 s. The boxes stay, because each also keeps its future out of its callers' crates.
Each costs an allocation, in a request of 350 us or more. A call to the node itself costs two more than it did. I did not time those.

## What the default gives up

By [the earlier runs](allocator-and-build.md#the-build), 16 units cost this much more CPU a request than one:

| Read | Write | GET 4 KiB | PUT 4 KiB | GET 128 KiB | PUT 128 KiB |
|---|---|---|---|---|---|
| 5% | 0% | 9% | 14% | 3% | 10% |

The archive's training saves 14 to 28% on top of one unit. I meant to repeat the comparison, but the build with one unit had not ended after 560 s beside three others, and I stopped it.
The default took 356 / 374 / 388 us for a GET of 4 KiB, and 1,471 / 1,532 / 1,553 us for a PUT, on six nodes.

## Tried, and not kept

`lto = "off"` in the debug profile leaves out the optimisation across a crate's own units. The build then takes 134 s and 52 core-minutes, against 171 and 70.
But a GET takes 445 / 447 / 441 us against 393 / 387 / 395, and a PUT 1,991 / 2,057 / 2,041 against 1,790 / 1,827 / 1,786. The tests run for several times as long as the build, so 13% of their CPU outweighs 37 s.

## What is left

Control has the most code, 18 MB unoptimised before these changes, and much of it is maps and sorts for each of its types. Procedural macros are built at opt-level 3 in the debug profile, and hold up its first 30 s.

## The archive of 0.4.0

The training now includes a cluster with 3+3, since code that it never runs is compiled for size. I did not time shards with and without that.

On 32 quiet cores, `deploy/release-archive` took 1,144 s at 67c0ffbf, and the default build 201 s. The two took turns. The [manual](../docs/performance.md#beside-minio-and-seaweedfs) has the rates.

| CPU for a request, us | Default | Archive | Medians |
|---|---|---|---|
| `bench/side-by-side`: GET 4 KiB | 320 / 350 / 302 | 217 / 226 / 195 | 32% less |
| PUT 4 KiB | 1,515 / 1,557 / 1,416 | 1,237 / 1,201 / 1,059 | 21% less |
| GET 128 KiB | 739 / 788 / 739 | 620 / 636 / 559 | 16% less |
| PUT 128 KiB | 2,547 / 2,870 / 2,719 | 2,346 / 2,362 / 2,098 | 14% less |
| `bench/everyday`: the fixed rate | 1,120 / 1,351 / 1,185 | 1,053 / 797 / 867 | 27% less |
| Mixed sizes | 1,088 / 1,193 / 1,018 | 1,006 / 880 / 1,151 | 8% less; the ranges overlap |

The training's loads resemble these, so other work may gain less. PUTs of 128 KiB gain only 9% in rate, and two of their three runs had a worse p99, of 30 and 35 ms against 16 to 22.
