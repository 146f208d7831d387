# A large loss cannot be written off

**Open.** A model found it by reading the code, and it was a stated limit before a test showed it.

**How it shows.** The state machine refuses to write off 20,000 chunks of one tenant.

**Cause.** Their ids are in the view, which every node gets. [A mark in the catalog](../write-off.md) was not built.

**Designs that were worked through, and not built.**

- *A higher cap.* A group of a large tenant has hundreds of thousands of chunks. Their ids would add megabytes to each change of the tenant in the view, and to each later certificate. A range also reports only 16 at a time, so it would take tens of thousands of orders.
- *Writing off a group.* That is small, but must not cover a later loss. A group takes new writes after its loss, even under the same key, so neither the group nor a key version bounds it. The search of every disk for each chunk would be lost too.
- *A mark in the catalog* is exact. Each range would search, mark and count its own lost chunks, and the certificate would have a count and a digest, as for exposure. It needs a new logged command, a listing of the marked objects, and a way for the sweep and for evicted nodes to ask about a chunk. This is the one to build.

**Test.** `a_whole_group_of_a_large_tenant_can_be_written_off` is expected to fail.
