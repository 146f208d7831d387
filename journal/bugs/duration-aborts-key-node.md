# One duration aborted a key node

External script: `stress-duration_aborts_key_node`. Found by a model-run stress test.

**How it showed.** A setting of `18446744073709551615s 1000000000ns` ended each key node that it was sent to. And 0 was taken for `delete_grace` and `job_deadline`.

**Cause.** humantime panics when a sum overflows by exactly one carry. The check for 0 listed four of six settings.

**Fix.** Settings, configs and the operator's options go through one parser, which adds the terms up itself. Zeroes and times over 10,000 years are refused before they are proposed, so that what a logged change does stays the same.

**Test.** `a_time_of_zero_or_beyond_all_reason_is_refused` passes, and failed at its first value without the check. It was not run on the old parser. The script holds.
