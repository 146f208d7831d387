# Voters that crashed forgot an abandonment that they had obeyed

A model found it by reading the code. One try on processes had missed the moment.

**How it showed.** In the simulation, two voters obey `node abandon` without a leader, and are killed before they commit it. Their restart proofs let them go on. The order is not audited, and the third voter may return.

**Cause.** The order was held only in the process, while the recovery that it had ended outlived that.

**Fix.** A voter keeps its held orders beside its restart proof, with its cluster and incarnation, and the next process hands them to the leader. A power cut takes both, and the voters then wait for the order again.

A review asked whether such an order could reach a restored control. By reading it could, from a voter that was left over. So the next process takes the orders only if it still has its replica, and offers them only once that has recovered. No test covers this.

**Test.** `an_abandonment_is_committed_though_every_voter_that_obeyed_it_crashes_first`.
