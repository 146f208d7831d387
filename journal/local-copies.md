# One copy stays at the gateway

**Problem.** On small machines a chunk's transfer costs about 1.7 ms of CPU, and a write made three. Preferring a group that
includes the gateway's own node makes it two. But the fullest node sets a job's finish time, and a tenant that writes through
one gateway would put a copy of everything there.

Each rule was tried on 30 nodes with 300 shuffled groups and 60,000 chunks, written through some of the gateways.

| Prefer an own group while | Fullest node over the mean | Why |
|---|---|---|
| This gateway writes at most five eighths as many chunks as its store receives | 1.42 through 20 gateways | Two thirds of the gateways writing to any group look the same as all of them writing to their own |
| It writes at most a fifth more than the average gateway | 1.39 through 24 | A gateway that keeps copies while its neighbours do not gets a third more |
| **Its node has received at most a twentieth more copies than the average node** | See below | It steers by the figure that matters |

The average needs no messages. A copy from a gateway outside its group stands for one copy on the average node, and one
from a gateway inside it for one and a half.

| Gateways in use, of 30 | 1 | 3 | 15 | 20 | 24 | 27 | 30 |
|---|---|---|---|---|---|---|---|
| Fullest node over the mean | 1.02 | 1.02 | 1.04 | 1.08 | 1.13 | 1.08 | 1.03 |
| Chunks with a copy at their gateway | 10% | 10% | 13% | 28% | 61% | 97% | 99.6% |

In a cluster of five processes under even load, a PUT then made 2.0 calls with copies, where chance gives 2.4. On 150 machines at the
reference load, two nodes that were looked at sent 121 and 125 copies a second, where they had sent about 165.
