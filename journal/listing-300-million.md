# Listing 300 million versions

**Problem.** `exposure` must list 1.67 million versions a second. [On 150 machines](three-hundred-million.md) it listed 0.73 million, with 4.5 of eight cores.

## The roofline

| Limit | At 1.67 million a second |
|---|---|
| Eight cores | 4.8 CPU-seconds for a million rows. That run took 6.2 |
| The one thread that prints and hashes | 0.6 s for a million |
| Output, at 99 bytes of CSV or 236 of JSON | 165 or 394 MB/s |
| 32 sections, each with one page of 2,048 rows under way | A page in 39 ms |

A page takes three round trips and about 14 ms of CPU on this machine, one after another. A section that has ended also idles until those before it are printed. So the last row is the serial stage.

**Wrong guess:** the printing thread. It needs only 0.15 to 0.23 s for a million.

## Measured

Three million objects lay on four storage nodes. The builds had no LTO, and took turns on a shared machine. The command had eight cores and wrote into a pipe. Old and new printed the same bytes in both formats.

These are CPU-seconds for a million rows, with 33 ranges, at a load of 42 to 49.

| | The command | Its busiest thread |
|---|---|---|
| JSON, before | 2.30, 2.16, 2.22 | 0.21, 0.20, 0.23 |
| Cheaper rows | 1.30, 1.66, 1.30 | 0.18, 0.22, 0.19 |
| And a pipe of 1 MiB | 1.44, 1.44, 1.43 | 0.15, 0.14, 0.16 |
| CSV, before | 1.69, 1.67, 1.96 | 0.16, 0.15, 0.17 |
| Cheaper rows | 1.45, 1.45, 1.62 | 0.15, 0.14, 0.16 |
| And a pipe of 1 MiB | 1.45, 1.34, 1.42 | 0.12, 0.12, 0.11 |

Cheaper rows borrow their text, are written by hand, parse chunk ids with SIMD, and look up their reads a page at a time. Those four were not timed apart.

For the sections, the list had 192 ranges, and a proxy delayed each request by 40 ms. That delay is an assumption, since no page was timed on the 150 machines. The number of sections was forced. This is JSON, at a load of 7 to 12.

| Sections at once | Seconds | The command's CPU for a million | Its peak memory, MiB |
|---|---|---|---|
| 32, before | 4.25, 4.04, 4.25 | 2.44, 2.55, 2.61 | 164 |
| 32 | 3.87, 4.36, 4.09 | 1.61, 1.75, 1.67 | 172 |
| 64 | 2.24, 2.70, 2.52 | 1.60, 1.80, 1.72 | 259 |
| 128 | 1.95, 2.37, 2.27 | 1.74, 1.89, 1.84 | 410 |

**The command now reads a section for each storage node, from 32 to 128,** and at most 32 for each key node, which takes only 256 connections. A fixed 128 would fill a small cluster's threads for reads. The price is up to four times the temporary files. What clients feel was not measured.

**Projection, not run.** If that key node's 6.2 CPU-seconds fall as they did here, and all eight cores are used, 300 million take about 170 s as JSON, or 200 as CSV. So the goal is near, and not shown.

**Left.** The key nodes together take 1.4 to 2.2 CPU-seconds for a million rows, and the storage nodes 4.8 to 5.7. Both decode and encode pages that they only pass on. To spare that needs a new call between nodes.

## The start of the proof

Clients' p99 was 303 and 672 ms as the proof began. The cause was not found. By reading, there are two suspects:

- On 150 nodes a batch has 131,072 chunks. They are sorted by witness in one go, on a thread that also serves clients, and all nodes reach that point together. With that size forced on four nodes, it mostly took 10 to 40 ms, on an overloaded machine.
- A write that is open as a survey begins confirms its copies again, in the background lane, which the proof's own calls fill.

A trial yielded after each 1,024 chunks. At a load of over 100, requests failed both with and without it, so it showed nothing and was dropped.

Both the yield and a stagger are now in, by reasoning alone: a node begins its large batches up to 10 ms later for each node of the cluster, and at most 2 s. Neither has been measured at that size.
A third suspect is that each node then opens its background links to all the others.
