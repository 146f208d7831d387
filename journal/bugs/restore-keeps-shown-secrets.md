# A restore ended `admin-tokens`, and the secrets that the stolen token had shown stayed in use

A model-run test of the operator's tools found it.

**How it showed.** Access keys were rotated while a stolen token still worked, and that token fetched the successors. A restore then withdrew the token. The step was done, and no key was at risk.

**Cause.** Only the order that removes a token made the secrets so far count as stolen. A restore withdraws tokens in three other ways.

**Fix.** The step itself does that before it ends, unless a removal has. The theft records which.

**Not chosen.** To do it only as the step ends. That comes up to half a second after the removal, so a script that rotates at once would have had to rotate again.

**Test.** `no_restore_hides_a_stolen_token_or_the_secrets_that_it_has_shown`. The thief's model [had no restores](stolen-token-outlasts-restore.md). Mixed in with its other steps, they showed this bug in 1 seed of 40, and missed the other. So they also have runs of their own, where 2 seeds of 40 show this one without its fix, and 6 the other.
