# A stolen token that the backup lacked outlasted its incident

A model-run test of the operator's tools found it.

**How it showed.** A token was added after the last backup, and control was restored. The step `admin-tokens` named only the other tokens, and was done once those were removed. The unnamed token still had full rights.

**Cause.** A restored control keeps such a token in `later_admins` until its next use. The incident looked only at `admins`.

**Why the thief's model missed it.** Its runs had no restore, and the comparison of restores had no thief. It also took its list of working tokens from the same field as the code that it judged.

**Fix.** The view has one list of the tokens that may work, and the step and its advice go by that. A token that came only by a delivery had the same gap, so a report of a key node's theft first has control take over the tokens in the answering node's file.

**Not chosen.** To refuse every adoption after a theft. A restore needs a new token that is added while control is down.

**Left.** Control cannot know of a token that was delivered to some key nodes, but not to the one that takes the report. `test_a_token_that_only_some_key_nodes_were_given_ends_with_the_incidents_step` is expected to fail.

**Cost.** One commit at the report for each token that was never used.

**Tests.** `no_restore_hides_a_stolen_token_or_the_secrets_that_it_has_shown` and `test_an_incident_names_a_token_that_only_the_key_nodes_files_have`.
