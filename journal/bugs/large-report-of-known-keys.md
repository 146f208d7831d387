# A restored control could never take a large report of keys

A model found it by [reading the code](../suspicions-hangs.md).

**How it would show.** A control that a release before format 4 restored makes no key version until the storage nodes have told it which keys they know. A report of over 4 MiB fits no command, so it was sent for ever.

**Fix.** From format 6 the leader commits it in pieces of 1 MiB. Only the last marks the node as heard, so no number goes to a second key meanwhile.

**Test.** `a_report_of_many_forgotten_keys_fits_the_log_and_counts_only_once_it_is_whole`, on the state machine, fails without the pieces. It was not shown on processes, which would take over 100,000 versions under such a release.
