# Deleted rows stay on a volume whose reserve is gone too

**This is open.** It was left by [the ledger](../space-ledger.md), and has no script.

**How it shows.** Another program fills a storage node's volume, and then takes the space of its ballast too. Deleting objects then frees the catalog's space only if all its remaining rows fit in what is left.

**Cause.** Deleted rows go by one merge of all runs, for which the ballast holds the space.

**Why it stays.** Purging a run in pieces did this, and was replaced by the ledger. It also needed free bytes, which such a program takes as they come. Freeing space on the volume ends the wait, and the merge then starts by itself.

**Expected failure.** `deletes_free_a_volume_whose_reserve_another_program_has_taken_too`.
