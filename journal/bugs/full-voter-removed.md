# Removing a full voter left its range with two

Script: `t4space-outgrown_removal_leaves_two_voters.py`. Found by a model-run test of the fixes for full disks.

**How it showed.** One node of three was full, and most of a range was deleted. One lost disk then lost the range, and one killed node stopped its reads.

**Cause.** An unreleased [fix](full-catalog-never-shrinks.md) removed such a voter, so that it could erase its rows. It could still have voted, and was added again only once it had room.

**Fix.** That removal is undone, and the bug that it had fixed is open again.

**Not taken.** Removing only while three voters remain: a range of five would then no longer outlast two lost disks.

**Test.** `deletes_shrink_a_catalog_on_full_disks_and_a_voter_that_gets_none_keeps_its_vote`. It fails with the removal put back, and passes without it.

**An independent reading** found it stricter than the test that it replaced about the range: three voters throughout, and not only in the end. The purges of the other two voters are demanded as before.
It is looser in one point, as it gives the third voter room before that one must shrink. That is the open bug, which `test_deletes_make_room_on_a_voter_that_is_too_full_to_follow` demands.
