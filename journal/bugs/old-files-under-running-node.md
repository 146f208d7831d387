# Old files that were put back under a running node undid a write

Found by a model-run test of the storage nodes.

**How it showed.** One node's files were replaced as `rsync` does, and it was restarted at once. With a second node crashed and the third stopped, an acknowledged overwrite was undone.

**Cause.** [An earlier fix](small-damage-costs-a-catalog.md) wrote `member` again whenever it differed, and stamps were written unread. Both wiped out the only sign that the disk had gone back, so the old log voted as if it had stopped cleanly.

**Fix.** Only a `member` that is gone or damaged is written again. If it or a stamp is sound but old, the node restarts as a new incarnation.

**Cost.** Each stamping reads the stamp first.

**Test.** `a_file_that_goes_back_under_a_running_node_makes_a_new_incarnation`. It fails without the fix and passes with it, and the case that showed the bug holds on real processes.
