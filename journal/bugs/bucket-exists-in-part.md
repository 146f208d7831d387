# A new bucket took a write, and then did not exist

Found by a recorded load with no fault (`history-new_bucket_exists_in_part`).

**How it showed.** While a bucket that spans several ranges was being created, a write to its first key got 204, and a later read of its last key got `NoSuchBucket`. During a deletion, `NoSuchBucket` was followed by `NoSuchKey`.

**Cause.** A bucket's state is installed range by range, and each range answered from its own copy.

**Fix.** A range's `NoSuchBucket` is no longer an answer. The gateway reads the bucket's home, finishes any change that is under way, and asks the range again if the bucket exists.
So a creation takes effect when its home is written, and a deletion when its last range has it.

**Not taken.** The proposal also had a read from a closed copy visit the home. That is not needed: nobody is told that the bucket is gone until every copy says so.

**Cost.** A request for a bucket that does not exist takes a second read. Other requests only copy their query.

**Test.** `a_bucket_that_spans_ranges_comes_and_goes_for_all_its_keys_at_once` stops a deletion and a creation after their first range. Without the fix it got `NoSuchKey` after `NoSuchBucket`.

## Versioning differed between keys

A change of versioning or of the default retention also reached the ranges one by one. While it ran, a write to the first key got a version id, and a later one to the last key got none.

**Fix.** From format 8 the change takes two epochs. The first only announces it, and goes through the ranges in order. The home then turns to the second, which is the change's one moment, and that goes through the ranges too.
A range with the announcement refuses a write until the write has read the home. If the home has not turned, the write says so, and gets the earlier setting. If it has, the write installs the new state on its own range alone. No write waits for the walk.

That installation is out of turn, and a merge keeps the left half's copy. A write that had read the home before the turn could then have replaced a version under the earlier setting. So a merge takes the right half's copy in that one case. Lifecycle rules rest in a range while it has the announcement.

**Cost.** The change takes twice as many commits. Meanwhile a write takes one or two more commits and one read, and needs the home's range.

**Left.** A write that began before the moment can still commit under the earlier setting, until its range has the new one. That is always before the change returns. A read of a version from before the change can lack the header `x-amz-version-id: null` for as long.

**Test.** `versioning_and_default_retention_change_for_all_of_a_buckets_keys_at_once` has twelve clients write to the first and last ranges during each change. `a_merge_lets_no_late_write_replace_a_version_under_the_earlier_setting` has the merge. On real processes, one client saw mixed settings in 20 changes of 20 before the fix, and in none of 20 after it.

## Each request walked all the ranges

Whoever read the home of a bucket with an unfinished change took that change through every range. That included large uploads, batches of deletes and `HeadBucket`, which only ask whether the bucket exists.

**Fix.** Those now finish only a deletion. The requests that must finish a change share one walk at each gateway.

**Test.** `requests_for_objects_do_not_take_a_change_through_the_buckets_ranges`. No test counts the shared walks.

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
The guess was that a fix must send to the ranges in parallel, which merges do not allow. It was wrong: the writes need not stop at all.
