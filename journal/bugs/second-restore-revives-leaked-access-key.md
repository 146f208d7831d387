# A second restore revived an access key whose secret had leaked

A model-run test of the operator's tools suspected it, and a test of the state machine showed it.

**How it showed.** A restore lost an access key, and a leak was reported. The key was not listed as at risk, so an operator could deal with every listed key and leave it. A restore from a newer backup made it work again.

**Cause.** The view does not say from which credential key a lost key derives.

**Fix.** The newer backup does say. If the key is at risk by the last view, it stays lost, and a rotation gives it a successor.

**Not chosen.** To revoke the lost keys as the incident's step ends. Some are safe successors, which a repeat of the rotation must replace.

**Cost.** That key's clients wait for its successor.

**Test.** `a_second_restore_revives_no_lost_key_whose_secret_has_leaked`.
