# A voter's eviction gave up the only sound copy of audit entries

External script: `known-eviction_gives_up_audit`. Found by a model-run test of the stated limits.

**How it showed.** One voter had missed entries, and another had a flipped bit in them. Both were settled, and the third was evicted with exit 0.

**Cause.** A voter that had once been level with another stayed so, and nothing read the copies before an eviction.

**Fix.** A round of fetching that leaves a voter short takes that back. Before a voter is drained or evicted, the others read their copies, and most must have every chain, sound and as long as any.
The leaving voter has no say, so that one whose disk hangs can be evicted. The simulation replaces voters beside a damaged audit again.

**Cost.** Such an order reads the whole audit on each remaining voter, within 90 s, and damage must be repaired first.

**Test.** `a_voter_does_not_leave_while_another_has_damage_that_nobody_has_read` and `a_voter_that_falls_behind_is_level_no_more_until_it_has_caught_up` failed before the fix and pass with it.
`a_voter_may_not_leave_with_the_last_sound_copy` forces the script's order on the new check. The script holds.
