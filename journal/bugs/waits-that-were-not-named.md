# Three waits were not named, or were named wrongly

Model-run tests found them. No release had them.

- **`status` dropped `mount-missing` once the refused node was evicted for silence,** though only the refusal kept it out. It stays listed until the node starts, or an operator resumes or evicts it. Test: `a_refused_node_stays_listed_after_its_eviction_for_silence_until_an_operator_evicts_it`.
- **`--dry-run`, `--no-wait` and `key revoke` were silent on the wait for a backup by hand.** The job's blocker comes only with a node's first report, which is too late for them. So the order's answer has `needs_backup`. Tests: `a_dry_run_foresees_the_wait_for_a_backup_by_hand` and `a_revocation_says_that_it_needs_a_backup_only_if_the_operator_must_make_it`.
- **An import blamed "a client or a rule" for versions that `--open` kept out during its run.** Keyfall refuses both with one code, so the message names both. The summary gives the bucket's state as the run found it. Test: `test_a_version_that_an_opening_leaves_out_is_not_blamed_on_clients_alone`.
