# Followers probe; leaders send no heartbeats

[Fewer Raft calls](raft-calls.md) has since removed the lease, and changed who is asked and when.

**Problem.** A node holds about 30 replicas whose peers nearly all differ, so merging heartbeats per peer saves
little. It leads six groups of five. At 100 ms that is 240 round trips a second, or 5% of a core at 200 µs each
(arithmetic, not measured). Slower heartbeats would mean slower failover.

**Decision.** openraft's timers are off, and `core/liveness.rs` decides.

- A follower probes its leader after 150 ms of silence while the group is in use, and every 1.5 s while it is idle.
  A request that reaches a follower makes it probe at once.
- A refused probe, or one unanswered for 500 ms, starts a pre-vote. Followers take turns a tick apart. A voter
  checks on the leader itself before it grants one.
- A leader that has wanted a quorum for a second steps down. openraft has no call for that, so the leader votes for a
  replica that does not exist, in the next term.
- Reads do not use openraft's round, which calls every member. The leader asks the followers that made the last
  quorum, and the rest after 8 ms.
- On storage nodes a commit is not announced by a message of its own. Followers learn it with the next append, probe or
  read barrier.

**Figures.** `cargo run --release -p keyfall-raft --example measure`: five voters in one process, two threads each,
TLS on loopback, real syncs, 200-byte commands, a machine that does nothing. The 32-core host was shared (load 8 to 19).
CPU is for all five. One run in each column.

| | Commits announced | Not announced |
|---|---|---|
| Proposals, 1 caller | 1,023/s, 3.0 ms of CPU each | 1,174/s, 2.1 ms |
| 16 callers | 9,234/s, p99 2.6 ms | 10,466/s, p99 2.3 ms |
| 256 callers | 99,916/s, p99 4.1 ms, worst 41 ms | 99,479/s, p99 9.5 ms, worst 23 ms |
| Read barriers; 1, 16 and 256 callers | 5,052, 43,916 and 313,419/s | 7,365, 49,476 and 297,550/s |

The change does not touch reads, so their row shows the noise. Two thirds of a lone proposal's CPU is in the kernel, mostly
waking threads.

From the fault to the next commit, ten tries each: 275 to 296 ms for a killed leader, and 661 to 715 ms for a frozen one.
Idle, with 30 replicas on each of 50 nodes: 1.0% and 1.3% of a core a node, in two runs.

**What went wrong.**

- The first version sometimes deposed a leader 5 ms after electing it. openraft's metrics show a vote only once it is
  synced, and a tick in that gap made a voter campaign against its own candidate. The timers now read the vote from the
  log, and a pre-vote is refused in an election's first 150 ms.
- In the random fault test, one follower in about 130 seeds did not catch up in 30 s. The likely cause was a snapshot's last call, which
  had a minute's timeout to allow for the install. It is now repeated every 5 s, and the failure has not come back.

**Price.** openraft accepts a write only within 250 ms of a quorum's acknowledgement, so the first write to an idle group
pays for one round of heartbeats. An idle group that no one asks for takes up to 2 s to notice a frozen leader.

**On real processes.** Five storage and three key nodes, dev profile, on a host with a load of about 100. `keyfall bench` sent
600 reads/s and 200 writes/s of 4 KiB to the other nodes for 9 s. One run each; no error and no wrong answer in any.

| Longest request | SIGKILL | SIGSTOP | SIGTERM |
|---|---|---|---|
| The storage node that led most ranges | 328 ms | 737 ms | 96 ms |
| Control's leader | 65 ms | 139 ms | 279 ms |

The last figure is unexplained; control's handover itself took 5 ms. One range with little traffic took 1.1 s to replace its frozen leader.
