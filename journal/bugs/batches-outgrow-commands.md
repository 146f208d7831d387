# Batches that were bounded by count could be too large for ever

Suspected in a reading of control and the catalog, then shown in tests. It has no script.

**How it showed.** Disk reports that listed 1,500 versions each ended their node's lease. And 256 findings that name 16 long keys each pass the limit of a command, so no proof on that node could end.

**Cause.** Each batch was cut by count, and one that was too large was sent again as it was.

**Fix.** Renewals, their reports, the catalog's reports and the audit's actions are cut by bytes too. A key node leaves out its list of gaps if that has over 3 MiB.

**Tests.** `disk_reports_that_list_many_versions_end_no_lease` and `the_longest_reports_go_in_batches_that_control_can_commit` fail without the fix. The gaps and the actions have no test.
