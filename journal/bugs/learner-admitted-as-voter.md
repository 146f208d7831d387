# A learner's identity was admitted as a voter

External script: `deploy-learner_identity_admitted_as_voter`. Found by a model-run test of deployments.

**How it showed.** With `kind` edited in its config, a learner joined as a voter, whose signature never counted.

**Cause.** Control checked only that a key node's identity starts a key node.

**Fix.** A node's first start is refused unless its kind is what its identity says. Later starts could never change it. An identity of 0.1.0 says nothing, and passes.

**Test.** `a_learner_cannot_make_itself_a_voter` failed before the fix and passes with it. The script held.
