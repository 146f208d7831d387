# A model's independent try as a new operator

A language model that had not seen the code ran the product from the README and `docs/` alone, on loopback. It filled
a dev cluster with rclone (200 files, 26 MB). No person has tried it yet.

**The leak.** One storage node was killed, and eight bytes of a segment on another were overwritten. `reprotect` named
the dead node and the command that clears it; the corrupt copy was replaced without a word to the operator. After
`node evict` the job ended within a second, and all 200 files matched. The runbook was enough.

**A chunk corrupt on all three nodes** blocked the job and named the object. Deleting the object, as advised, changed
nothing for eleven minutes, and the advice stayed the same. The wait is `delete_grace`, which nothing mentioned.

Every other recipe was then followed as written, and every command, exit code and JSON field of the interface compared.
Those matched, and the status page and the printed certificate read well in Chromium. These did not work, or misled:

| Seen | Change |
|---|---|
| **Replacing a key voter, then a rolling restart, left control without a leader for good.** A restarted node knew only the voters in its config, and so could reach neither the new leader nor enough witnesses | See below |
| Two nodes started on one data directory without complaint, since `--data-dir` lacked `{name}` | `init` refuses it. A node locks its directory and records its name there, which also catches swapped disks |
| A file system without direct I/O would have shown first in a sweep (from reading the code, afterwards) | A storage node checks when it starts |
| `node drain` of a key voter evicted it for good, without asking | It asks |
| `node add` forgot the `--port` and `--data-dir` of `init` | They are its defaults |
| The wait after deleting a lost object | The advice and the runbook name it, and say how to find and delete the version |
| "0 B left, at 0 B/s; time left unknown", when only a dead node was left | "the nodes that are up hold nothing under version 1; waiting for the rest" |
| The runbook said that an evicted node erases its data. An evicted key node only exits | The runbook has a row for each kind |
| For a tenant's second leak, the runbook's first command prints the old certificate. `--again` came only at the end | It is at the top, and `--dry-run` mentions it |
| `pki renew` waited for an evicted node, and said to start it | The message and the manual say when to give `--skip-down` |
| `--every 90d` answered "2months 29days 2h 52m 48s"; key nodes showed "0 B" free; a starting node logged nothing for ten seconds | Mended |

**Finding new voters.** Three things were needed, each for a case that the others miss:

| Means | Covers |
|---|---|
| A waiting node asks the voters that it knows for the rest | A node that was down, or wiped, during the change |
| A node saves the voters of its view | A restart of everything, when no voter has applied its log; and the loss of all the first voters |
| `join` appends new voters to a config | A wiped node whose first voters are all gone. The first version of the test hung on this |

The test then found two more faults. `node evict` of a voter returned while Raft still counted it, though its process had
ended; two evictions and a restart within a second left no majority. It now returns once the vote is gone. And a wiped
founder waited for ever for founders that had been evicted; it now asks the later voters too.

Tests had missed all this because the in-memory network needs no addresses, and no test on real processes restarted a node
after replacing a voter.

**Left as they are.**

- A read of a chunk with no good copy answers `ServiceUnavailable` and "Try again". The gateway cannot tell it from an outage.
- The blocker names the object, but not its version.
- A certificate can show the disks clean before the fence held. That is true: the fence waited for the dead node's lease.
- Not tried: ssh, a running systemd, Prometheus, and restoring keys alone from a backup. The unit passed `systemd-analyze verify`.

**Afterwards,** on the mended code, the voter's replacement, the rolling restart, a restart of everything, the CA's
replacement, a new disk, a lost root key, `audit verify --repair` and `node skip-recovery` all worked as written. At
`0882433`, `cargo install --locked --git file://... keyfall` and the unpacked archive of `deploy/release-archive` (15 MB)
each passed all 15 checks of `keyfall demo` outside the checkout, in 6 s. The archive reused the install's build.
