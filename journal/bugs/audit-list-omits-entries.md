# A full voter listed the audit without the entries that it lacked

External script: `keys-audit_list_omits_entries`. Found by a model-run test of keys and evidence.

**How it showed.** `audit list` left out a revocation and every read after it, and `exposure` said that nothing had been read. Both exited 0.

**Cause.** A voter tried to fetch what it lacked, only logged a failure, and answered from its own copies.

**Fix.** For each page, and for the status page, a voter must have just been level with half of the voters, itself included. Otherwise the next one is asked.

**Cost.** Each page takes two rounds of small calls more, and a voter that reaches no other lists nothing.

**Test.** `every_page_of_a_listing_comes_from_a_voter_that_has_all_entries` and `a_voter_that_cannot_tell_what_it_lacks_lists_nothing` failed before the fix and pass with it. The script holds.

**Expected failure.** `test_a_listing_says_that_it_lacks_entries_after_an_abandonment` shows what is left. Once the last holder of some reads is abandoned, `audit list` exits 0 without them, and with no warning. Only the order itself names the loss.
