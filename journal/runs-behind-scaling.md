# The runs behind the page on scaling

[Scaling](scaling-estimates.md) gives what an operator needs of these single runs, on several builds. [A thousand machines](a-thousand-machines.md) has the largest:
there, thirteen key nodes of two cores were too few for 987 storage nodes.

## A cold span of names

On 150 two-core machines, 8,000 writes/s that began on a cold span of names had no error, but a p99 of 2.8 s in their first ten seconds.

## A full range

The example `full_range` uses a range of 5 million objects while clients write and read it. Four nodes shared four cores of a busy machine, in one process that peaked at 731 MB:

| Step | Took | Slowest write with its read |
|---|---|---|
| Survey, against stand-ins for the stores | 23 s | 95 ms |
| A voter moves | 36 s | 58 ms |
| The leader dies | | 327 ms |
| Split | 13 s | 55 ms |

## Disk reports

The state machine applied 3 million reports in 3.5 s, and its checkpoint was 37 MB
(`cargo run --release -p keyfall-control --example reports -- 1000 3000`). Expect ten times both.

## Key nodes

Measured on release 021fbf0, which made more key calls, during a job on 150 two-core storage nodes at 33,000 reads/s and 8,800 writes/s, which made about 10,000 unwrap calls/s in all:

| Key nodes | CPU of each process | Memory |
|---|---|---|
| 5 voters | 0.6 to 0.7 cores, and as much again in that network's tunnels | 80 to 175 MB |
| 8 without a vote | 0.2 to 0.3 cores | In the same range |
