# A rebuild from a node that had missed a merge left a span with no range

External script: `known-rebuild_after_missed_merge`.

**Found by** a model-run test of the recovery procedures.

**How it showed.** `rebuild-ranges` exited 0, and a quarter of the objects gave 503 for good, though the surviving node had had them all.

**Cause.** The plan skipped the absorbed range's replica, since the directory listed another range there, and never checked that the lost span was covered.
The node also erased that replica within seconds of its start, on the directory's word alone.

**Fix.** A replica is skipped only if a later one, or a living range, has its rows. Both halves are rebuilt as ranges of their own. Any part of a lost span that nothing
covers is named as having no replica, also in a later run, and a rebuild that was cut short goes on. An absorbed replica is erased only once a majority of the merged range has answered.

**Later.** `status` did not show a span that a rebuild had left with no replica, since the rest of a replaced entry named no disks. From format 6 the rest of a lost entry keeps them, and so shows as `range-lost`.
`status_goes_on_naming_a_span_that_a_rebuild_has_left_with_no_replica` checks that. After an earlier rebuild, only `rebuild-ranges --dry-run` names the span.

**Tests.** `a_rebuild_from_a_node_that_missed_a_merge_covers_or_names_every_span_once`, `a_rebuild_that_was_cut_short_between_the_halves_of_a_merged_range_goes_on` and
`a_replica_that_missed_a_merge_stays_while_the_merged_range_has_no_majority`, each seen to fail without the fix and pass with it. The script held.
