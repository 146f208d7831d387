# The floor as a tool of the project

**Problem.** The latency targets are ratios to a bare program that runs beside Keyfall. That program was a prototype outside the project, so nobody else could repeat a ratio.

**Choice.** `crates/tools/floor` is written anew, with the six designs that the targets and coding need. It keeps the prototype's work: the same rounds, sizes, hedge rule, threads, ciphers, hashes and direct I/O.

| Option for Keyfall's side of the ratio | Verdict |
|---|---|
| Use the JSON's percentiles | They do not add up, so only fixed spans could be compared |
| Link the load tool, and read its files | It brings crates of the store into the floor |
| Histograms for each second in `bench report --json` | Chosen. `bench run --json` leaves them out, so that its output stays short |

## Is the work the same?

Each program ran one design at a time, as seven processes on loopback, for 8 s at four requests a second from each. `strace` counted what 195 to 239 requests caused. There was one run of each. Pairs are the prototype, then this tool.

| For each request | Messages | Disk reads | Segment syncs | Log syncs | KB sent | Bytes on disk for each byte sent |
|---|---|---|---|---|---|---|
| `echo` | 4, 4 | | | | 102, 107 | |
| `get` | 10, 10 | 1, 1 | | | 212, 187 | 0.51, 0.51 |
| `get4of6-ask5` | 18.04, 18.07 | 5.02, 5.04 | | | 200, 233 | 0.60, 0.59 |
| `put` | 16, 16 | | 3, 3 | 4.98, 4.99 | 290, 276 | 1.01, 1.01 |
| `put-direct` | 16, 16 | | 3, 2.99 | 4.98, 4.99 | 279, 313 | 1.01, 1.01 |
| `put5of6` | 22, 22 | | 6, 5.99 | 5, 4.99 | 270, 233 | 0.70, 0.71 |

Sizes are drawn at random, which explains why the bytes sent differ by up to 17%. The last column, which leaves the log out, does not depend on them much.

Latency was not compared, and the tool has not run on separate machines. It differs in two known ways. On loopback the prototype's servers skipped the cipher, and these do not. And percentiles come from the load tool's histogram, so they are rounded up by at most 3%, as Keyfall's are.
