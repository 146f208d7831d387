# Routine jobs

## The problem
Compliance asks for a new key at intervals, with the old one destroyed. The only way was `reprotect`, whose certificate said "Exposed 600 object versions".

## The design
`key rekey` is the same revocation, sweep, proof and certificate. It differs in three things: it leaves the tenant's exposure as it was, it ranks last in each lane, and its deadline is 30 days.

**Where the mark lives.** There were two options.

| Option | Verdict |
|---|---|
| On the job alone | A restore from before the job runs it again, and the newest view has no job if it had ended. The second certificate would not say "routine" |
| On each version's revocation, which the view's history has | Chosen. The job's flag follows from those marks, and a restore works it out again |

A mark is only ever cleared, so a restore takes the later word whichever disk it hears first.

**A leak during one.** Any other revocation clears all the job's marks. That had a trap: `key revoke --version 1` did nothing for a version that was revoked already, and exited 0 with a routine job still open. It now counts as news. `key find` had the same trap in its advice.

We considered letting `reprotect` go on without `--again` while the open job is routine. Scripts depend on the exit code 3 for any open job, so only the advice differs.

**Beside a theft, or failing backups.** A routine job is in no hurry, so it waits [for an incident's job](bugs/routine-certificate-during-an-incident.md), and [for a backup that fails](bugs/routine-job-ignores-failing-backups.md).

**The deadline.** A sweep's least rate is the one that ends it at half its deadline. With the usual six hours, `key rekey --all` would have pushed clients aside as a leak does.

**Standing orders.** Each tenant is due at its own point in the last tenth of the age, drawn from its id. So no key passes the age for the sake of spreading, and tenants that were made together part a little more in each round. At most four routine jobs sweep at once. A limit of one would let a single blocked tenant stop all others. Paused jobs do not count.

**Bytes in `key list`.** The key node asks every disk, and only for the command itself. Reports in renewals would have cost a figure for each tenant and version, on every node, all the time.

## Times
An unoptimised build on a busy machine, with 3,000 empty tenants, four storage nodes and three key nodes. One run each.

| Command | Seconds |
|---|---|
| `key list` | 0.1 |
| `key rekey` of one tenant, to the certificate | 1.1 |
| `key rekey --all --older-than 365d` | 1.1 |
| `key rekey --all`, to the last certificate | 11.1 |

The yielding is tested in the lane alone. Its gain on real disks was not measured.
