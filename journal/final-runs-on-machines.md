# The last runs on many machines before 0.2

**Questions.** One machine has no hosts, tunnels or virtual disks of its own, so it cannot answer these.

1. On [150 machines](hundred-and-fifty-machines.md) a job slowed every round trip, even those that touch no disk. Do shorter transfers, or ciphers that give way, lessen that? Twenty machines should show it.
2. What are a first job's time and p99 on the final code, beside 8b37ca8 on the same 150 machines, also with uniform keys and with failed nodes?
