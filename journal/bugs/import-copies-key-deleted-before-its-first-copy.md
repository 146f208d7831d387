# An import copies a key that a client deleted before its first copy

**This is open.** A model found it by reading, while it fixed `older-write-of-source-undoes-client.md`.

**How it shows.** The source gets a new key, a client then deletes that key in Keyfall in a bucket without versioning, and a later run copies it. It takes clients that reach Keyfall before the last run, against the manual's order.

**The cause.** Only a key that has had an imported version keeps the date of a client's delete.

**A proposed fix.** Keep a date for every delete while a bucket is being moved. That needs a sure end of the move, or the rows grow for good, and `--final` is not one: a bucket without rules never needs it. It was not tried.

**The test.** `test_a_key_that_a_client_deleted_before_its_first_copy_stays_deleted` is expected to fail.
