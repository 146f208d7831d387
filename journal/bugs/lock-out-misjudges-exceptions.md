# The lock-out of a stolen node misjudged its two exceptions

A model-run test of the fixes for thefts found it, before their release.

**How it showed.** A node that was leaving under `--share-names` kept its lease after it was reported as stolen. A node whose first disk was evicted could not start after a waiver, though the cluster needed its second. `no-quorum` advised starting a node that was locked out.

**Cause.** The lock-out honoured `--share-names` whenever it had been given, and took the first disk for the node.

**Fix.** In format 8 a new incident ends the sharing, and a repeated report does not. A waiver frees a node while any of its disks stays. `no-quorum` names both ways to let such a node start.

**Cost.** A range that needs the node stops at the report, until an operator shares names again.

**Tests.** `only_names_that_are_shared_after_the_report_lift_the_lock_out`, `a_waiver_frees_a_stolen_node_while_any_of_its_disks_stays` and `a_range_that_needs_a_locked_out_node_says_what_lets_it_start`.
