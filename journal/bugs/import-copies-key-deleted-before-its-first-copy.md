# An import copied a key that a client deleted before its first copy

A model found it by reading, while it fixed `older-write-of-source-undoes-client.md`. It has no script.

**How it showed.** The source got a new key, a client then deleted that key in Keyfall in a bucket without versioning, and a later run copied it. It takes clients that reach Keyfall before the last run, against the manual's order.

**Cause.** Only a key that had had an imported version kept the date of a client's delete.

**Fix.** From format 6 each run marks its bucket as being moved, and every key that a client deletes meanwhile keeps the date, even one that Keyfall did not have. A run with `--final` ends that. So do 30 days without a run, since a bucket without rules never needs `--final`.

**What a first run does.** It copies whatever was deleted before it, as after a trial with the same bucket. The import is then the later order. The expected failure had no run before its delete, and now begins the move first.

**Not chosen.** One date for each range needs no mark, but one deleted test object would keep every new key out. Reading the deletes from the access log would scan all of a busy tenant's log in each run.

**An attempt at deletes before the first run.** No bucket knows that it will be imported into, so the attempt remembered deletes in every bucket that has no move's end. In the catalog's model that kept the key out. But 10,000 keys that were written and deleted left 10,000 rows of 56 bytes, with their names, for the life of the bucket and under no quota. Every tenant with temporary keys would fill the catalog, so it was dropped.
Two others were only weighed. Refusing a first run into a bucket that a client made breaks a documented use. A mark for each range that a client has deleted something, on which a first run refuses, is sound, but needs a stored field that follows splits and merges, and a question to every range.

**Cost.** A row for each key that is deleted during a move, until its bucket is deleted. It counts for no quota. Each run changes the bucket's state once or twice.

**Test.** `a_key_that_was_never_imported_keeps_the_date_of_a_delete_only_during_a_move`.

**Since format 7** [a bucket is closed while it is imported](../closed-imports.md), and a run copies nothing into a bucket that a client made. `test_a_key_that_a_client_deleted_before_the_buckets_first_run_stays_deleted` passes.
