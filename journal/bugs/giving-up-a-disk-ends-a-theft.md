# An order to give up a disk let a stolen node back in

Found by a model-run test of the promises, on real processes. Partly open.

**How it showed.** After a restore, `status` advised `node resume` for a stolen node. Another disk answered before the order came. The order then ended the theft, and the node read a new object.

**Cause.** The order only gave up a disk that was still awaited. The other disk's view had evicted the node, so it no longer was.

**Fix.** While control awaits any disk, the order lets no stolen or dismissed node back.

**What remains.** If the last disk answers just before the order, control cannot tell which of its two meanings is meant. That needs two orders, and has not been tried.

**Tests.** `while_a_disk_is_awaited_no_order_to_give_one_up_ends_a_theft`, and the expected failure `an_order_to_give_up_a_disk_ends_no_theft_though_the_wait_has_just_ended`.
