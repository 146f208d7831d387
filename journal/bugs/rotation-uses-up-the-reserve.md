# Scheduled rotation used up the room that a revocation needs

A model-run test suspected it from reading. It has no script.

**How it showed.** Three voters had 2 MiB free beside their ballast, and 100 tenants rotated every second. After 15 rounds no byte was free, and `key revoke` failed with "No space left on device".

**Cause.** Each rotation keeps one more key file. The audit stops before the last of the disk, and the schedule did not.

**Fix.** Scheduled rotations wait unless most voters are up and have room beyond their reserve. The advice of `disk-filling` says so.

**Cost.** A rotation is late for as long as that lasts.

**Left.** Orders that an operator gives can still use the reserve, which is what it is for. So can rotations on a minority of the voters, and one round that begins before control has heard that the disks are full.

**Test.** `test_scheduled_rotation_leaves_space_for_a_revocation` fails without the fix and passes with it. It also sees rotation go on once there is room.
