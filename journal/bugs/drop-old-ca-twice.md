# A repeated `pki drop-old-ca` lost the old CA

External script: `operator-drop_old_ca_twice_loses_it`. Found by a model-run test of the operator's tools.

**How it showed.** After two runs within a second, `ca-until-*.pem` held only the new CA, and saved certificates verified against no file.

**Cause.** The file is named by the second, and each run wrote the present `ca.pem` to it.

**Fix.** A run that finds one CA writes no such file.

**Test.** `the_ca_is_replaced_under_traffic_and_no_step_can_be_skipped` now repeats the step. It fails with the fix switched off, and passes with it. The script held.
