# `audit verify` called a sound audit damaged while `audit archive` ran

Found by a model-run test of the operator's tools.

**How it showed.** It said that whole chains were missing, and the next run said intact.

**Cause.** A voter erased a chain that had been archived after the claims about it were gathered.

**Fix.** After its check a voter leaves out each chain that its own view has as archived, as far as any claim goes. That view is the one that made it erase.

**Cost.** None.

**Test.** `a_chain_that_some_voters_have_just_archived_is_not_called_damaged`. It fails without the fix and passes with it, and the case that showed the bug holds on real processes.
