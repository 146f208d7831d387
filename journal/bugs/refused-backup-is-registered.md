# Refused backup is registered

**This is open.** A model-run test of the known limits found it, with `repro/open/limits-refused_backup_is_registered`.

**How it shows.** `POST /v1/backup` can answer "nothing was done", and yet register the place. This happens if its `Idempotency-Key` was used for another place.

**The cause, by reading.** `numbered` leaves out `BackupStep::Begin`, so the key is checked only after the place is registered.

**A proposed fix.** Check a beginning's key too. Nothing was tried yet.

**The test.** `test_a_refused_backup_is_not_registered` is expected to fail.
