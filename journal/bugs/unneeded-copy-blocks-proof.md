# An unreadable copy that no object needs was said to block the proof

It was a stated limit of P4, and **did not happen** in five model-run tries on processes.

Each try made one block of every segment give an I/O error on all three nodes, with `delete_grace` at 1 s. The block was in a deleted object's body or near its start, with or without live objects beside it, before or after a restart. In one it belonged to an upload whose node was killed. Every job ended within seconds, as [giving such a segment up](bad-block-stops-job.md) should allow.

With the default `delete_grace`, the same job stood at `copy-out-of-reach` for the 20 s that it was watched. That is right: a running download may still need the chunk.

**Test.** `test_an_unreadable_copy_of_a_deleted_object_holds_up_no_job` passes.
