# Two commands exit 0 without having reached the key nodes

Script: `repro/cases/known-exit_0_when_not_reached.py`. Found by a model-run test of the known issues.

**How it shows.** Both said in words what they had not reached, and exited 0.

**Cause.** Neither turns that into an exit code (`operate/audit.rs`, `setup/tokens.rs`).

**Open.** `test_audit_verify_fails_if_a_voter_went_unchecked` and `test_adding_a_token_fails_if_the_cluster_was_not_told` in `tests/clients/known_issues` are expected to fail.
