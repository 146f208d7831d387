# An archive with an added entry was called intact

Found by a model-run test of the operator's tools.

**How it showed.** An entry was appended to an archived chain. `audit verify --archive` exited 0, and `audit list --archive` showed a revocation that never happened.

**Cause.** Only the entry at each recorded head was compared. Whatever followed passed, and so did a chain with no record.

**Fix.** Each entry that no recorded head covers must equal one that the cluster still has.

**What failed on the way.** Refusing every such entry was dropped: sound archives of earlier releases have the start of chains that were still open.

**Cost.** The command also lists the cluster's audit. After a restore of control it fails for chains that were archived since the backup, and says that this may be why.

**Test.** `an_archive_with_entries_that_the_cluster_never_had_is_not_intact`. It fails without the fix and passes with it, and the case that showed the bug holds on real processes.
