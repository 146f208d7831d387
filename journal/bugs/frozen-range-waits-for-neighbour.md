# Open: a merging range waits for its neighbour's majority

Suspected from reading, and shown in the catalog's tests. It has no script.

**How it shows.** A range froze for a merge just after the range before it had lost two of three voters. With all its own voters up, it answered no read.

**Cause.** Only the neighbour knows whether it has taken the rows. If it has, and is merely cut off, it may have changed them, so serving or thawing could give an old answer.
The frozen range does not change its voters either. Only small, idle ranges merge, and only once the neighbour's majority has agreed, so the window is short.

**A fix that is not built.** Move both ranges to the same nodes before they merge. Then neither loses its majority alone. But control places each range by itself and could move it back, and every merge would cost a move. Merging only ranges that share their voters would end most merges in a large cluster.

**Test.** `a_merging_range_serves_while_its_neighbour_has_no_majority` is expected to fail.
