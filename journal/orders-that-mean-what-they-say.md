# Orders that mean what they say

**Problem.** Several commands exited 0 without having done what their name says. Each was reproduced on a running cluster.

| Was | Options | Chosen, and why |
|---|---|---|
| `reprotect` after a second leak printed the old certificate | Change the state machine's rule; or decide in the driver | The driver leaves out tenants with an open job, and logs the rest as "again". Old logs replay unchanged, and it works during an upgrade. A job that opens in between takes the prepared version, so the order starts again |
| `--attach` | Let it order a destruction that nobody ordered yet, as the old command did | It changes nothing. It takes no `--yes`, so it must not be irreversible |
| One idempotency key with two bodies gave the first result | Split the order's id into a key half and a body half; or remember keys | The id covers the body, so two orders are never confused, in any format. Control also remembers the last 4,096 keys, to refuse. Halves of 32 bits would have refused one random order in a million |
| A removed admin token worked until each host got new files | Ask the leader on each request; or put admins in the view | The view, with the fence that access keys use. Key nodes copy it to their file, because `skip-recovery` must work without a leader |
| `tenant delete` | Drop the tenant's span in each range; or delete as a client would | As a client would, from one storage node at a time. Locks are then checked where they always are, and the catalog needs no new command. It is slower; see below |
| The deleted tenant's copies | Wait for `delete_grace` and rewrite nothing; or drop them | Dropped, once no bucket is left. Waiting takes ten minutes, and orphans wait for the weekly scrub |

**A wrong guess.** A suspected fault was that a gateway keeps the old secret of an access key id that is made again. It did, and there was a worse one beside it:
control took a second revocation of that id for a repeat, and left the key alive.

**A second one.** The first whole run of `tenant delete` gave a certificate while all key files were still there. A key node took the last live version for the
active one, and erased only what lay below it. Its roster now names deleted tenants. The test that caught this looks for the files themselves.

**The dry run's estimate,** before it had [two rates](full-size.md#the-dry-runs-estimate), charged each copy as 8 KiB more, and took its rate from the fullest node of the last job that ran unsteered and alone. On three nodes of one
busy machine, a tenant of 400 objects of 1 MiB and one of 60,000 of 200 bytes were swept by turns. Estimates against sweeps, in seconds: 1.06 and 2.43 (no job timed yet), 2.43 and 1.36,
1.66 and 1.43, 1.43 and 1.37, 1.13 and 1.48, 1.81 and 1.49. The two misses are the first job, which took almost twice as long as the same one later, and the estimate made from it.

**Deleting a tenant** of 30,000 small objects in nine ranges, with an unfinished upload, took 7.3 s on four nodes of the same machine. At that rate 300 million would take about 20 hours.
