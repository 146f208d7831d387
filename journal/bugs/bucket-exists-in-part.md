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

## Stopping writes first was built, and taken back

A gateway first *announced* the state to every range, which then took no writes, and only then installed it. A stopped copy had the new epoch and both settings, so that a late install could not open it. A write that was stopped finished the change itself.
In the simulation, a request was stalled after each of its steps, and no write got the earlier versioning or retention after another had got the new one.

But it stopped a busy bucket in plain use. A model-run test sent 300 writes a second to a bucket of about 110 ranges, on a busy machine:

| Build | The change took | Writes |
|---|---|---|
| Without the announcement | 3.2 s | The longest took 0.4 s |
| With it | 30 s | 1,263 of 4,495 timed out, since each stopped write went through all the ranges too |
| With one install at a time on each gateway | 16 s | None failed, and the longest took 9.4 s |

The last row is from another run, on a busier machine. In three further runs at once, the machine was so overloaded that all three failed, one of them without the announcement.

Writes wait for two commits in each range, one after another, so the wait grows with the bucket. That is worse than a setting that is mixed until its request returns.
A fix must send to the ranges in parallel. Merges do not allow that yet: they keep the left half's copy, and rely on a change reaching that half first.
