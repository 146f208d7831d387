# One record that a peer could not give kept its whole fetch from being stored

Found by reading. A fetch has up to 1,024 records. When shards came, the taker began to sort the answers before it stored any, and stopped at the first error. An error that lasts, such as a lack of one tenant's keys, then held up the copies of other tenants in the same fetch, at every try.

**Fix.** The taker stores the others, and then returns the error.

**Test.** `a_record_that_a_peer_cannot_give_holds_up_no_other_of_its_fetch`.
