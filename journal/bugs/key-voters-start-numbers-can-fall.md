# A key voter's start number could fall below that of its original

Read from a trace of the recovery model (seed 3800, while its reader still asked key voters), and then shown on the real Raft code. It has no script.

**How it showed.** A copy of voter 2 recovered while its original was cut off. The copy and voters 1 and 3 lost power, and the copy's clock went back. The copy and voter 1 committed an entry without voter 3, and went down.
The original woke, and committed another entry in that place together with voter 3.

**Cause.** Key voters kept each other's numbers only in memory. Once all had forgotten, only the date put a new number above an old one. So voter 3 took the original for the later process.

**Fix.** From format 5 the log has a record of the latest starts. A key voter syncs it, if there is news, before it answers a recovery and before it ends its own. A start begins with what the log has.
Those who answer a recovery overlap every quorum, so no other call has to wait for a sync. Each new file of the log repeats the record, and a voter writes it once when the format rises.

| Option | Why not |
|---|---|
| A voter stores only its own number | The copy's disk can go back. The model loses an entry if only the asker stores |
| Sync each number as it is learnt | That puts a sync into every kind of call, and only a recovery's answers are relied on |
| A small file beside the log | It would need its own handling of full disks, damage and rollback. The log has all three, and its sync is already tested |

**Cost.** A few small frames on each key voter for each start of one. Storage nodes write nothing.

**Tests.** All four are in `groups/copies.rs`. The first three failed on the code before the fix with "it commits in the place of b".

| Test | It also fails without |
|---|---|
| `a_key_voters_copy_outranks_its_original_after_a_power_cut_whatever_the_date` | |
| `the_other_key_voters_keep_the_number_of_a_copy_whose_disk_goes_back` | The write before an answer |
| `the_numbers_of_starts_outlast_the_file_that_first_held_them` | The record in each new file |
| `the_numbers_of_earlier_starts_are_stored_once_the_format_allows_it` | The write at the rise |

No test fails without the write at the end of a voter's own recovery. It is there for five voters whose disks go back one after another, where fewer and fewer logs would have a number.

The model's random events never lined up to this loss in 6,000 seeds. So `rule_11_a_power_cut_beside_the_original_of_a_copy_loses_nothing` begins with these steps and goes on at random,
and `whoever_answers_a_recovery_must_store_the_starts` demands the loss without the fix.

**Wrong guesses.**

- The first test showed no loss. A voter votes only for one that it has cleared, so it must be able to call the original, and not just hear from it.
- A copy whose disk went back seemed to need nobody's help. The others had stored the original's number in their own recoveries, so the original must start later than they do.
- The fix hid the check that a restart proof keeps the others' starts, since the log has them too. The model's flaw now drops them from both, and `rule_11_a_proof_is_void_once_another_start_has_run` also runs key voters that may store nothing.

## Format 4

The earlier release cannot read such a record, but passes over other files in the log's folder. So until the format rises, a voter keeps the numbers in a small file there, at the same two moments. A full disk does not stop its recovery.
`a_key_voters_copy_outranks_its_original_in_format_4` was expected to fail, and passes. A voter that still runs the release of format 4 stores nothing, and no later release can change that.

**Expected failure.** `a_key_voters_copy_outranks_its_original_under_the_release_of_format_4` shows that. It runs today's Raft, and stands in for that release by deleting the stored numbers at the power cut.

**Since format 7.** No node serves in format 4 or 5, so what was left of this in those formats cannot happen, and its expected failure is gone (`../two-formats.md`).
