# A new bucket took a write, and then did not exist

Found by a recorded load with no fault (`history-new_bucket_exists_in_part`).

**How it showed.** While a bucket that spans several ranges was being created, a write to its first key got 204, and a later read of its last key got `NoSuchBucket`. During a deletion, `NoSuchBucket` was followed by `NoSuchKey`.

**Cause.** A bucket's state is installed range by range, and each range answered from its own copy.

**Fix.** A range's `NoSuchBucket` is no longer an answer. The gateway reads the bucket's home, finishes any change that is under way, and asks the range again if the bucket exists.
So a creation takes effect when its home is written, and a deletion when its last range has it.

**Not taken.** The proposal also had a read from a closed copy visit the home. That is not needed: nobody is told that the bucket is gone until every copy says so.

**Cost.** A request for a bucket that does not exist takes a second read. Other requests only copy their query.

**Test.** `a_bucket_that_spans_ranges_comes_and_goes_for_all_its_keys_at_once` stops a deletion and a creation after their first range. Without the fix it got `NoSuchKey` after `NoSuchBucket`.

## Versioning and the default retention

These still reached the ranges one by one. A write to the first key got a version id or a retention, and a later one to the last key got none.

**Fix.** From format 6 a gateway first *announces* the state to every range. A range whose writes would change stops taking them, and only then does any range get the state. A write that is stopped finishes the change itself, as during a deletion.
The home and its commands are unchanged. A stopped copy has the new epoch and both settings, so that a late install cannot open it, and a rebuilt home adopts the right ones.

A range that is down would leave the earlier ones stopped. So the request first reads every range, and is refused if one does not answer.

**Not taken.** Stopping reads too. A range that fails in mid-change would then stop reads of other ranges, to hide one header: until its range has the change, a read of an old object has no `x-amz-version-id: null`, and a read of its lock says that the bucket has no Object Lock.

**Cost.** Each change of a bucket's state but its first takes one more commit in each range, and these two also a read. If a range fails between the read and the end, the bucket's other ranges may take no writes until it is back or rebuilt.

**Tests.** `versioning_begins_for_all_of_a_buckets_keys_at_once` was an expected failure that made the first install by hand, which no gateway does any more. It now stalls a real request after each of its steps, and demands the same.
`a_default_retention_begins_for_all_of_a_buckets_keys_at_once` does so for a retention. `a_change_of_versioning_beside_a_range_that_is_down_stops_no_write` and `an_announcement_stops_writes_only_until_the_new_settings_come` cover the rest.
