# Tests that failed by chance

**`a_storage_node_that_missed_a_forgotten_key_does_not_speak_for_the_others`** failed in 6 of 12 runs. The refusal advised `node resume`, where the test wanted `node abandon`.

The test took a voter's image, and stopped the storage node two seconds later. Since format 6, control notes once, soon after the founding, how the clocks stand. In a failed run the node's last stored view was from between those two steps, and was longer by that note. So the node rightly proved that control had lost something, and control began a recall. Both refusals are right, each for its own case.

The test now forces each case. In one the node stops before the image. In the other, `nor_does_one_that_proves_the_loss_of_an_earlier_order`, it stores a later order first.

**The status page's tests** failed once in CI, whose output was cut. Eleven runs on a busy machine passed. Two runs on two crowded cores failed alike: the page showed the loaded node as limping, so the test found two red nodes where it wanted one, and later tests found its job unfinished. That this was CI's failure is inferred. The test now passes over a limping node, and still wants exactly one other red node. Each test also closes its pages, which went on asking the cluster every second.

**`the_voters_together_count_each_read_under_a_revoked_key_once`** had failed once with no known cause, and did so again on a machine at five times its cores. It wanted under 24 keys released for 12 reads. That cluster's audit had 29 releases, by three custodians: slow reads had asked for their other copies too, and each copy has its own key. So the metric was right. The test now compares it with the shares that were given. Where the old test allowed just under two counts for a release, the new one allows one and a half.

**`test_the_summary_of_an_exposure_goes_when_its_job_widens`** failed twice. The first guess was that the page had the keys' answer before the job's, so it now goes by the later of the two. That did not help. The test waited for a second row with "revoked", but the table's head has that word too, so it never waited. It now waits for the second badge.

**`test_a_voter_with_an_emptied_audit_does_not_vouch_for_a_listing[old-3]`** failed once, and the cause is unknown. No listing was wrong, but for 45 s `status` lacked `audit-waits` or its advice. 56 further tries of that step passed, 32 of them on three crowded cores. The test now prints the status when it fails.

**`a_view_that_takes_long_to_send_arrives_and_no_voter_sends_it_twice`** failed in CI, and then in 11 of 1,200 runs. Each voter had sent two views. They were of two revisions: an order of control's own had committed just before the test's, and its view rightly came first. The test counted views for each voter, and now counts them for each voter and revision. It then passed 1,200 runs, of which 12 had two revisions.

**`after_an_incident_new_secrets_need_a_new_key_and_certificates_two_voters`** failed once in about 1,300 runs of tests that start processes, drawn at random on a busy machine. It stopped a key voter one second after the founding, when another had yet to get its vote. The manual has operators wait until nodes have settled, and so does the Python harness. The Rust harness now waits for the key nodes too.
Another 57,000 runs, of 1,854 tests that start no process and take under 12 s, had no failure.

**`a_forged_copy_that_names_an_open_write_holds_up_no_move`**, a new expected failure, passed in the next build. A fill hears two members, and had chosen the two with the true copy. The test now tries each member as the forger, and two of the three show the bug.

## Expected failures that are not strict

`test_one_tenants_requests_do_not_push_anothers_records_out_of_the_log` and `test_a_full_audit_in_format_5_lists_an_order_or_says_that_it_cannot` show their bugs only if a flood or a volume's filling is quick enough. A reading found that a slow machine would pass them, and so fail CI. They are not strict, at the price that a set-up which stops showing the bug goes unnoticed.

## A test of load on an overloaded machine

`test_reads_that_wait_for_a_slow_audit_are_not_refused` failed once, with 1,887 refusals against its limit of 1,500. Two builds and two sets of external scripts ran beside CI, at a load of about 130 on 32 cores. Another time, at a load of about 180, its preload outlasted the test's 120 s. The test is unchanged.

## An unexplained end of an expected failure

In one of 34 runs, either `test_one_tenants_unreadable_key_files_stop_no_other_tenant` or `test_a_date_rule_acts_on_time_after_a_spell_of_slow_clocks` ended otherwise than expected. The output was not kept, and 48 further runs did not repeat it. The guess is that the first passed by the luck of an election, so it is not strict.

## A key that was made twice

`test_two_credential_keys_under_one_number_cost_no_secret` failed once in CI, waiting for a voter to have exactly two key files under one number. Control repeats a try whose key too few voters have stored, as just after a start, and each try leaves a file. The failure did not recur in 67 plain runs.
With the other voters' first syncs made to fail, the old test failed with the same message, and the new one passed. It takes both keys' fingerprints from the audit, so it is stricter about which keys are kept, and does not count the rest.
