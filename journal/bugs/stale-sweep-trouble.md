# One passing error of a sweep made a sound node sick

External scripts: `keys-again_makes_every_node_sick`, `keys-paused_sweep_evicts_healthy_node`, `store-stale_sweep_trouble`. Found by model-run tests of the keys and of the store.

**How it showed.** After a second revocation, a restart or a short cut, nodes under `sweep limit` or `sweep pause` stayed sick, and were evicted.

**Cause.** Any error of a run was kept until a whole later run had ended, which under a limit takes long and in a pause never comes.

**Fix.** A run that a revocation, a rotation or the end of a lease overtook is only tried again. Any other failure lapses after 15 s unless it recurs, and a pause clears all trouble. A sweep that stands still is found as before.

**What failed on the way.** Asking for the lease at the moment of the failure was not enough: a key call that began during the cut fails after the lease is back. A failed key call now counts only if the node was in service throughout the run.

**Tests.** The scenarios `a_second_revocation_makes_no_sweeping_node_sick` and `a_node_that_was_cut_off_is_not_sick_for_that_though_its_sweep_is_slow_or_paused` failed before the fix and pass with it. The three scripts held.
