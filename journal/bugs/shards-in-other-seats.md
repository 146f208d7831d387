# Members that all hold other seats' shards never get their own

**How it showed.** By reading, and then in a test that moves each member one seat on. Reads work, but no survey ends.

**Cause.** A disk has one shard of a chunk. A member gives up another seat's shard only if enough witnesses confirm their own, and here none can. It takes a forger on four or five disks, or a restore that has forgotten a group's seats.

**Open.** Counting the others' misplaced shards is unsafe, since all would give theirs up at once. Control would have to deal the seats by what the disks hold.

**Expected failure.** `members_that_all_hold_other_seats_shards_get_their_own`.
