# Each fill in doubt voided every job's proof

**Found by** a model's reading of the code. A test of control's state then showed it.

**How it showed.** Beside a dead node, a member that has restarted cannot finish its first comparison, so every move of their groups ends in doubt. Each one began every job's survey again. A long survey could then wait for the whole rebuild, which deputies are meant to spare it.

**Cause.** A move in doubt may replace a member whose copy a survey has counted. Control did not ask whether it had.

**Fix.** From format 8, a proof stands if it does without the replaced member, and so has not counted it. A refill replaces nobody, and voids no proof.

**Left.** Any other proof still starts again, since control does not know in which groups a tenant has chunks. To wait for the survey of the groups in doubt instead would let one tenant's lost chunk hold up every job.

**Test.** `a_fill_in_doubt_voids_only_the_proofs_that_may_have_counted_the_member_that_it_replaces`.
