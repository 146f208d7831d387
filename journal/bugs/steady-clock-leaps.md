# The steady clock leapt after an outage of control

External scripts: `deploy-steady_clock_leaps`, `deploy-steady_clock_leap_evicts_node`. Found by a model-run test of deployment and clocks.

**How it showed.** One voter ran on through an outage, another led afterwards, and then the first took over. Retention and `delete_grace` ended early by the outage's length, and a stopped node was evicted at once.

**Cause.** Each voter's clock ran on by itself, also with no leader, and was never lowered.

**Fix.** A replica sets its clock to the first reading of each term, and only raises it within the term. A leader proposes the last committed reading until it has applied a command of its own term. What the log means is unchanged.

**Cost.** Every election now counts as downtime, so it makes retention later by about its length.

**Test.** `a_voter_that_ran_on_through_an_outage_does_not_leap_the_clock_when_it_leads`. It fails without the fix and passes with it, and both scripts hold.
