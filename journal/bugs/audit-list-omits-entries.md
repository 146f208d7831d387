# A full voter listed the audit without the entries that it lacked

External script: `keys-audit_list_omits_entries`. Found by a model-run test of keys and evidence.

**How it showed.** `audit list` left out a revocation and every read after it, and `exposure` said that nothing had been read. Both exited 0.

**Cause.** A voter tried to fetch what it lacked, only logged a failure, and answered from its own copies.

**Fix.** For each page, and for the status page, a voter must have just been level with half of the voters, itself included. Otherwise the next one is asked.

**Cost.** Each page takes two rounds of small calls more, and a voter that reaches no other lists nothing.

**Test.** `every_page_of_a_listing_comes_from_a_voter_that_has_all_entries` and `a_voter_that_cannot_tell_what_it_lacks_lists_nothing` failed before the fix and pass with it. The script holds.

## After a voter's wait was ended

Once the last holder of some reads was abandoned, `audit list` exited 0 without them, and with no warning. The entries are gone, so the listing can only say so.

**Fix.** A voter that ends its wait without every node, and without enough complete ones, first commits an `audit-gap` entry for the cluster and one for each tenant. Its copies count only after that, so no listing lacks both the entries and the word.
`audit list` repeats it on stderr, and `evidence export` among what the folder lacks.

| Not taken | Why |
|---|---|
| Fail every later listing | No order could bring the entries back, so the audit would be of no use for good |
| One entry that every tenant's listing shows | The index, archives and the earlier release all go by one tenant for each entry |

**Cost.** An entry for each tenant from each such voter. A voter cannot know whether it lost anything in a power cut, so the word also comes when nothing was lost.

**Left.** A voter whose disk takes no entries goes on without the word until it has space, since an archive needs a listing.
A voter that runs the release of format 4 calls any copy complete. Not believing it would stop every listing in the first steps of that upgrade.

**Test.** `test_a_listing_says_that_it_lacks_entries_after_an_abandonment` was expected to fail, and passes.

**The full voter did not show a silent listing,** in one try each. With three voters and with five, `audit list` exited 1 and named the full disks. Once a new voter had joined, that one wrote the `audit-gap`. So it has no expected failure.

**Expected failure.** `an_emptied_voter_that_runs_the_release_of_format_4_vouches_for_no_listing` shows the voter of format 4. The tests do not run that release, so a stand-in answers for it: it has no entries, and calls its copies complete.

**Since format 7.** No node serves in format 4 or 5, so what was left of this in those formats cannot happen, and its expected failure is gone (`../two-formats.md`).
