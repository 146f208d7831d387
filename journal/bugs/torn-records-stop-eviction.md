# Torn records keep a dead node from being evicted

**Found by** a model's reading of the code, and then a run.

**How it showed.** A power cut tore an upload's chunk on two nodes, and its gateway stayed dead. A job made both nodes sick. The dead node was never evicted, and `status` advised evicting the sound ones too.

**Cause.** The write is closed only once its gateway is evicted. Until then `show_stuck` reports a trouble. Three of four nodes are then unfit, and `is_widespread` stops the eviction.

**Fix.** Repair notes why the other witnesses cannot replace a damaged copy: it is lost, or one of them does not answer. The sweep reports that member instead of a trouble, so the node is not sick. `status` shows `member-awaited` on the member.

**Cost.** None. Until the format has risen, the blocker is only `sweeping`.

**Test.** `test_a_job_ends_beside_torn_records_of_a_dead_gateway`.
