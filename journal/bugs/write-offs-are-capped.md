# A large loss cannot be written off

**Open.** A model found it by reading the code, and it was a stated limit before a test showed it.

**How it shows.** The state machine refuses to write off 20,000 chunks of one tenant.

**Cause.** Their ids are in the view, which every node gets. [A mark in the catalog](../write-off.md) was not built.

**Test.** `a_whole_group_of_a_large_tenant_can_be_written_off` is expected to fail.
