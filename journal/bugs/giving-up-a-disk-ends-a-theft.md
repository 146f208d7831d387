# An order to give up a disk let a stolen node back in

Found by a model-run test of the promises, on real processes.

**How it showed.** After a restore, `status` advised `node resume` for a stolen node. Another disk answered before the order came. The order then ended the theft, and the node read a new object.

**Cause.** The order only gave up a disk that was still awaited. The other disk's view had evicted the node, so it no longer was.

**Fix.** While control awaits any disk, the order lets no stolen or dismissed node back.

**The second fix.** If the last disk answered just before the order, control could not tell which of its two meanings was meant. So after a restore the order is refused for a stolen node that has not started since, and `--not-stolen` says the other meaning. The flag is on the dangerous meaning, so that the old manual's command stays safe.

**Cost.** One more option, and only after a restore.

**Tests.** `while_a_disk_is_awaited_no_order_to_give_one_up_ends_a_theft` and `an_order_to_give_up_a_disk_ends_no_theft_though_the_wait_has_just_ended`.
