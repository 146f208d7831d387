# A popular object is overwritten

**Problem.** On 300 one-core machines that were under half busy, p50 was 14 ms and p99 a second. Single machines stood still for up to 7 s, one after another. A revocation that met one took 4.8 s.

**How I knew.** I first blamed links that had gone cold, and then a paused machine. But a snapshot that fell into such a stall had no idle time, and nearly all of it in the kernel's network code.
One node sent 908 MB in 19 s, where others sent about 100. The most read key is overwritten several times a second, and now and then by a large object. Every gateway then fetched each of its chunks from the same holder,
and did so twice, since large chunks were cached from their second read. That is up to 600 MB for each chunk, from a core that sends about 100 MB a second.

| Option | Sent by the busiest node, for 1 MiB and 300 gateways | |
|---|---|---|
| As it was | 300 to 600 MB | |
| Cache a popular object's chunk at its first read | 300 MB | Built. Popularity now goes by the object's name, which outlasts the overwrite |
| All three holders share a large chunk's readers | 100 MB | Built. A cold chunk is as good at any holder |
| The holder sends readers on to those it has just served | About 10 MB | Not built: state at the holder, and a further round trip when it is busiest |
| **√N relays, chosen by the chunk's id** | 17 MB | Built. No state, and the reader checks the digest as before |

The figures are arithmetic. In the test, with 100 gateways, the holders send a chunk 10 times in all, and 33 or 34 times each without relays. The three changes were not timed apart; [aged runs](aged-runs.md) has the runs after them.

A relay costs a step, so it is only for chunks of 256 KiB or more, and for objects that this gateway has served in the last 10 s. One client that reads a large object twice in that time doubles its traffic for nothing.

## Small chunks

On 1,000 nodes a small popular chunk would cost its one preferred holder 1,200 calls a second. But relaying every repeated read would put many of the reference cluster's reads behind one more machine.
So the limit goes by what a call from every gateway would cost the holder: the chunk plus 40 KiB for the call, times N, against 32 MiB. That is 178 KiB at 150 nodes, and every chunk from 820 on.
In the test, 1,000 gateways make the holders send a chunk of 1,000 bytes 31 times. The relays are now those of the catalog's [square](relays.md). This has not run on machines.

## Hedges undo the relays

On 495 one-core machines p99 was about 80 ms in calm seconds, and up to 5.8 s in those with more bytes read. The guess is that every gateway then gives up on its busy relay, and asks the holders.
One machine's loopback is too quick to show that. The question for 250 one-core machines: does p99 fall if a hedge waits for the bytes to cross?

Each machine had its share of the reference load among 995. Commit aae6e2e4 has the switches, which changed every 15 s, so each row has four turns and 56 counted seconds.
No request failed. The hosts took up to 0.45 of the core from the machines that were sampled, and the floor was not run. Pairs are reads, writes, in ms.

| A hedge waits longer, at 40 MB/s | p50 | Median of the seconds' p99 | Mean | Worst |
|---|---|---|---|---|
| Nowhere, as it was | 18.9, 24.3 | 207, 258 | 210, 277 | 352, 737 |
| For one copy, in a direct read | 17.7, 24.1 | 197, 246 | 244, 354 | 721, 1,737 |
| **For a row's copies, in a relayed read** | 16.9, 22.5 | 174, 215 | 193, 239 | 672, 786 |
| Both | 16.3, 23.0 | 168, 219 | 181, 241 | 360, 721 |
| Both, and four times as long for a relay | 16.9, 23.0 | 180, 217 | 197, 284 | 508, 1,212 |

- **Waiting for the relay is kept.** It took a sixth off the usual p99. In the test, 100 gateways with busy relays made the holders send a chunk 100 times, and now 10.
- **It is not shown to end the long stalls.** Only one very large popular object came up, in a turn of the second row, which has the worst second because of it.
- Waiting in a direct read gained too little to tell from noise, and would make every read wait longer for a stalled holder. It was taken out. I had expected it to save half the bytes of reads. It saved about a twentieth of a node's traffic in the one pair of turns that I compared.
- The price is that a frozen relay holds up its row's read of 1 MiB for 0.3 s on 150 nodes and 0.8 s on 1,000, until it counts as silent. That was not measured on 150 machines.
