# A refused backup was registered

External scripts: `repro/open/limits-refused_backup_is_registered`. Found by a model-run test of the known limits.

**How it showed.** `POST /v1/backup` under a used `Idempotency-Key` answered "nothing was done", and yet its place was listed.

**Cause.** A backup's beginning must count each time, so it passed the table of orders by, and with that the check of its key.

**Fix.** From format 6 a beginning checks its key and takes it, but is not noted as done. So a true repeat still counts, and of two requests that race, one is refused before it registers anything.

**Not chosen.** Auditing first, which takes the key. A place that was then refused would have used the key up.

**Cost.** None.

**Test.** `test_a_refused_backup_is_not_registered` failed before the fix.
