# A restore let a stolen storage node rejoin

Found by a model-run test of the operator's tools, on real processes.

**How it showed.** The cluster evicted a silent node, a backup was made, and the node was reported as stolen. After a restore it rejoined by itself, got groups, and served a new object.

**Cause.** For a node that is evicted already, an order only sets `stays_out`, which was in no view.

**Fix.** From format 8 the view has it. For an earlier view, each evicted node stays out. See [the design](../restore-is-as-strict.md).

**Cost.** After a restore from format 7, a node that was evicted for its silence needs `node resume`.

**Test.** `rule_14_a_restore_is_as_strict_as_the_lost_control`.
