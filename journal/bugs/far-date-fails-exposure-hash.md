# Far date fails exposure hash

**This is open.** A model-run test of large and odd input found it, with `repro/open/stress-far_date_fails_exposure_hash`.

**How it shows.** One imported version that is dated 9999-12-31 makes its tenant's list fail the certificate's hash.

**The cause, by reading.** The range hashes the imported number, but `Timestamp` prints it clamped, and the command hashes what it parses.

**A proposed fix.** Refuse a date that JSON cannot carry. Nothing was tried yet.

**The test.** `test_an_imported_date_in_9999_does_not_spoil_the_exposure_list` is expected to fail.
