# A restore marked a stolen node as returned

Found by a model-run test of the operator's tools, on real processes.

**How it showed.** The backup was made while the node was leaving. After a restore the audit had a `node-resume` that nobody gave, the node got new credentials, and certificates did not call its disk stolen. The backup's certificates lost their addenda of theft too. And during a restore, `node resume` of a stolen node exited 1, yet gave its disk up.

**Cause.** The restore ended the backup's departure with the code of `node resume`. Only the order that opens an incident wrote addenda. And the wait for a disk ended before the order was judged.

**Fix.** The restore only ends the departure, and writes the addenda of each theft that it recalls. For an awaited node that is stolen or sent away, `node resume` gives up the disk, does nothing else, and succeeds.

**Cost.** To take back a drain during a restore, give the order twice.

**Tests.** `rule_14_a_restore_is_as_strict_as_the_lost_control` and `giving_up_a_stolen_nodes_disk_succeeds_and_does_not_welcome_the_node`.
