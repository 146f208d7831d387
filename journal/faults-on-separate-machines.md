# Faults on separate machines

**Problem.** A killed process keeps its page cache, so the fault run on one machine cannot tell a missing sync from a present one.

**Method.** Eight storage nodes and three key nodes on their own virtual machines, whose disks drop unsynced writes when the power
is cut. A twelfth machine ran `keyfall-faults record` at 600 requests a second, and re-protected three tenants in a loop, verifying each
certificate. Garbage was collected after 20 s, and ranges split at 2 MB.

| Commit | Faults | Jobs | Checked operations | Result |
|---|---|---|---|---|
| e9ccc57 with the change of 286c04e | 41 power cuts of one node; all storage nodes and then at once all key nodes; all storage nodes again; one more cut of a node whose disk was capped at 60 operations a second, beside 80-120 ms of delay and 10% loss on others | 231 | 309,954 | No broken promise; the audit verified |
| e0715f7; five storage nodes, one core each, 400 requests a second asked for | 33 power cuts of one node; one of all eight at once; then 20 s with a disk capped at 60 operations a second, beside 80 ms of delay and 10% loss on another node | 264 | 131,618 | No broken promise; every certificate and the audit verified |

A first try on e0715f7, with 35 cuts and one of all nodes, passed its 119,975 operations too. But its loop lacked `--again`, so it had almost no jobs.

This method does not search the disks, and the recorder was not told when faults were in force, so it says nothing about the
waits of healthy nodes' clients.

## The fault run, many at once

Twelve 8-core machines each ran `keyfall-faults run` for six minutes on 46c3202: 23 rounds, 1,165 faults, 447 jobs and 12.2 million
checked operations. There was no wrong answer, but two rounds got stuck, which 2 million operations on one machine had never shown.

| Seed | Cause | Fixed in |
|---|---|---|
| 10200 | A node that had applied a split without being a founder later led the child and did not serve it. The range was dead for good | 9993d83 |
| 10100 | A late copy of an order to evict undid a later order | c066c98 |

## What could not be run

A cluster of 1,000 machines could not be had.
