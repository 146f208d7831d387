# One tenant's missing key stopped every tenant's repair

Found by a model-run test of [the fix for forged copies](forged-copy-spreads.md), which caused it.

**How it showed.** One key voter was down, and the other two had a damaged file of one key. A dead storage node's copies were then not rebuilt, for any tenant.

**Cause.** Repair asks for the data keys of a whole fetch in one call. A key that is missing, but not yet known to be lost, fails that call, and repair refused every copy in it.

**Fix.** If the key nodes cannot answer, the copies are passed on unopened, as those under a lost key already were. Losing copies is worse than spreading a forgery, which also takes a leaked key and a node's disk.
Asking again for each key was rejected, since each missing key would cost a wait in every fetch.

**Test.** `test_one_missing_key_stops_no_repair`.
