# A repeat applies again once its order has left the table

**Open.** A model found it by reading the code, and it was a stated limit before a test showed it.

**How it shows.** On the state machine: pause a sweep, resume it, give 65,536 other orders, and repeat the pause under its key. The sweep is paused again.

**Cause.** The [table of orders](../table-of-orders.md) is bounded, and a client's key has no date.

**Why it stays.** A key is any text, so a repeat differs from a new order only by what control remembers. A bounded table must forget, and a filter that never forgets would in time refuse new orders, revocations among them.
Likewise an order that got no answer may be in a log already, and only a repeat can tell its sender.

**Fixed beside it.** The leader refused an order for an unknown tenant or node before it logged it. A late copy was judged afresh, and could revoke the key of a tenant that had taken the name since. From format 6 that refusal is logged too, at the cost of one commit.
`a_late_copy_of_an_order_for_an_unknown_tenant_does_not_meet_a_later_one` covers it. An order that the leader refuses as not safe yet is still judged afresh, as its repeat must be.

**Test.** `a_clients_repeat_does_not_apply_again_once_its_order_has_left_the_table` is expected to fail.
