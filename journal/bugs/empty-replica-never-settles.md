# An empty replica of a range that had merged away kept its node from settling

External scripts: `catalog-empty_replica_never_settles`, `history-empty_replica_of_merged_range_never_settles`.

**Found by** a model-run test of the catalog, and a recorded load under faults.

**How it showed.** A node crashed while a range was moving to it, the range merged, and the node stayed `catching-up` for good.

**Cause.** The replica had no members to ask and no span to look up, so it recovered for ever.

**Fix.** A replica does not count as waiting while it is empty and recovering, knows of no silent voter, and is not in control's directory.

**Not taken.** Erasing it. Its serial would be recorded as destroyed, which bars the node from a range that is only late to report.

**Left.** The empty replica stays, and searches the directory every two minutes.

**Test.** `an_empty_replica_of_a_range_that_has_merged_away_keeps_no_node_from_settling`, seen to fail without the fix and pass with it. Both scripts held.
