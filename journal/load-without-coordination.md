# Checked load with no coordinator

**Problem.** The load runs on up to 1,000 small machines, beside the nodes, and every read must be checked. Any traffic or
CPU that it uses is taken from what it measures.

| Choice | Instead of | Why |
|---|---|---|
| Bodies are an AES-CTR stream keyed by (seed, name, generation, size), with generation and size in front | A digest kept by the writer | The reader needs nothing from the writer, and AES is ten times as fast as SHA-256 here |
| One writing machine for each object | Free overwrites | Generations then rise, so a stale read shows without a history |
| A fresh size for every overwrite | A size fixed by the name | Under Zipf the top key takes 5% of the requests, so its one size would shift the mean |
| Held writes carry a CRC32 | `Content-MD5` | MD5 of a 16 MiB body would stall the sending thread for 25 ms, which would show as the store's latency |
| Counts in buckets of 1/32 octave, deflated | HdrHistogram's format | Two histograms a second from 1,000 machines must fit in 64 MiB, and its header alone is 40 bytes |

These were chosen by arithmetic; the alternatives were not built. A read that is stale only with respect to another
machine's write goes unnoticed until the writer reads back. The fault run covers that.
