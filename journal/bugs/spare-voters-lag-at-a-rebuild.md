# Running voters lacked acknowledged writes, to save calls

External script: `repro/open/known-abandon_undoes_acknowledged_locks`. Found by a model-run test of the known issues.

**How it showed.** Three of five voters were killed just after 40 writes, and abandoned. In 2 of 19 clusters the last ten or eleven held versions were gone, though two voters ran throughout. [Earlier](rebuild-loses-last-writes.md), only the manual had changed.

**Cause.** While commits were prompt, the followers beyond a quorum got [one append in 250 ms](../fewer-wake-ups.md).

**Fix.** Every follower gets each entry at once, and the pacing is deleted. That narrows the window to a voter's own delay, and cannot close it: a write would have to wait for all five.

**Cost.** Each commit takes four appends and four followers' syncs, where it took little over two.

**Test.** `every_follower_that_keeps_pace_has_a_write_when_it_is_acknowledged`. It replaces `spares_rest_while_commits_are_prompt_and_one_slow_commit_wakes_them`, which demanded the lag. The script depends on luck, so it cannot show the fix.
