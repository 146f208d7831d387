# A repeat applies again once its order has left the table

**Open.** A model found it by reading the code, and it was a stated limit before a test showed it.

**How it shows.** On the state machine: pause a sweep, resume it, give 65,536 other orders, and repeat the pause under its key. The sweep is paused again.

**Cause.** The [table of orders](../table-of-orders.md) is bounded, and a client's key has no date.

**Test.** `a_clients_repeat_does_not_apply_again_once_its_order_has_left_the_table` is expected to fail.
