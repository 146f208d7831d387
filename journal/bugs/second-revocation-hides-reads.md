# A second revocation hid reads after a routine job

Found by a model-run test of the promises on keys, on real processes.

**How it showed.** `key revoke --version 1` reported a leak during a routine job. An object was read, and marked so. After a further revocation, `read` was false.

**Cause.** The report revoked no further version, so its time was stored nowhere. Nor were its `--leaked-at` and `--reason`.

**Fix.** From format 8 the version's revocation has the time of the report and its incident. That is in the view, so it outlasts a restore.

**Cost.** None.

**Test.** `reads_count_from_the_report_of_a_leak_in_a_routine_job_whatever_follows`.
