# Format 6 runs beside both 4 and 5

**Problem.** Several fixes change what logged commands do, so they need a format. Until now a release ran its own format and the one before, and older data needed `keyfall migrate` on a stopped cluster.

| Option | Fault |
|---|---|
| Run only 5 and 6 | Format 5's superblocks get their cluster and id from a running control, so `migrate` would need a second, offline way to make them. Clusters in format 4 would lose their upgrade node by node |
| **Run 4, 5 and 6** | The code for format 4 stays, and a cluster can rise by two formats in one command |

`State::raise_format` ran format 5's one-time steps at every rise to 5 or later. It now asks where the rise began. One check in `follow_format` said "newest" where it meant 5.
