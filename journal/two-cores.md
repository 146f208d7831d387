# What fills a machine of two cores

**Problem.** Two-core machines could not carry the reference load, though they seemed to have half a core idle. Twenty aged ones show it as 150 did, so they were used to try one change at a time.
Each figure is one run of 30 s, of the median machine.

**The limit is not inside the machine.** A host stops a virtual machine at its two cores, and counts its own work for that machine's disk and network. Busy and stolen time level off at 1.7 cores, and the host then shows 100%.
So a packet, a disk request or a wake-up costs more than any profile shows. The floor keeps 1.0 cores busy here, with p99 of 53 and 51 ms.

| Build of 8ae8366, share of the load | Busy, stolen | Keyfall's cores | Context switches a second | Read p50, p99, ms |
|---|---|---|---|---|
| Profile-guided, half | 0.97, 0.05 | 0.42 | 21,000 | 19, 61 |
| Three quarters | 1.22, 0.07 | 0.53 | 26,000 | 23, 98 |
| All | 1.44, 0.23 | 0.65 | 25,000 | 86, 786; later 160, 1,573 |
| No link-time optimisation and no profile, all | 1.52, 0.22 | 0.78 | 24,000 | 852; 4% refused |

Half the load costs two thirds of the CPU, since each wake-up then does less. At the full load, the workers have 18% of the samples in Keyfall's code and 17% in the kernel, the disk threads 13%, the tunnels 24%, and 22% are idle.
A node makes 1,000 calls and 1,150 write requests to its disk a second. A call on a quiet link takes three packets, since the reply's acknowledgement finds nothing to travel with.

| Tried | Keyfall's cores | Read p50, p99, ms | Kept? |
|---|---|---|---|
| *At the full load, profile-guided* | 0.65, 0.68 | 86, 786; 160, 1,573 | |
| One worker thread | 0.65 | 270, 2,294 | No |
| CUBIC in place of BBR, which paces | 0.67 | 117, 836 | No |
| `SCHED_BATCH` | 0.66 | 82, 655 | No: within the noise |
| *At three quarters, with no profile* | 0.65, 0.66 | 35, 176; 32, 156 | |
| Workers sleep at least 1 ms at a time, to batch their work | 0.69 | 44, 184 | No |
| 2.5 ms | 0.66 | 45, 242 | No |
| The program's code in huge pages | 0.64, 0.63 | 33, 148; 29, 148 | No: 3%, for unsafe code |

**Wrong guesses.** I expected batching in time to gain most, as the profile is that of cold caches. But the tunnel's thread takes the core at every send, so context switches stayed at 24,000.
And I first read the 21,000 TCP segments a second as small packets of Keyfall's. They are the tunnel's own.

What is left is to make fewer calls ([pair reads](pair-read.md)) and fewer disk requests, and to build with a profile, which is worth more than everything in this table.
