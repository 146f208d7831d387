# A key learner without its root key was settled

Suspected from reading, and shown on the state machine. It has no script.

**Cause.** No proof relies on a learner's disk, so no gap names it. The manual says that such a node is not settled.

**Fix.** A learner that is sick is not settled.

**Cost.** None.

**Test.** `a_learner_is_not_settled_while_it_has_trouble_with_its_keys`. It fails without the fix and passes with it.
