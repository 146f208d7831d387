# A new bucket took a write, and then did not exist

Found by a recorded load with no fault (`history-new_bucket_exists_in_part`).

**How it showed.** While a bucket that spans several ranges was being created, a write to its first key got 204, and a later read of its last key got `NoSuchBucket`. During a deletion, `NoSuchBucket` was followed by `NoSuchKey`.

**Cause.** A bucket's state is installed range by range, and each range answered from its own copy.

**Fix.** A range's `NoSuchBucket` is no longer an answer. The gateway reads the bucket's home, finishes any change that is under way, and asks the range again if the bucket exists.
So a creation takes effect when its home is written, and a deletion when its last range has it.

**Not taken.** The proposal also had a read from a closed copy visit the home. That is not needed: nobody is told that the bucket is gone until every copy says so.

**Cost.** A request for a bucket that does not exist takes a second read. Other requests only copy their query.

**Left.** A change of versioning or of the default retention still reaches the ranges one by one while its request runs. To hide that, every range would have to stop writes first. `docs/s3.md` says so.

**Test.** `a_bucket_that_spans_ranges_comes_and_goes_for_all_its_keys_at_once` stops a deletion and a creation after their first range. Without the fix it got `NoSuchKey` after `NoSuchBucket`.

**Expected failure.** `versioning_begins_for_all_of_a_buckets_keys_at_once` shows what is left. A change stops after its first range. A write to the first key then gets a version id, and a later one to the last key gets none.
