# One table of orders

## The problem

Five memories told a repeated order from a new one: digests of the last 4,096 commands, the last 4,096 idempotency keys, each tenant's last 64 order ids, the orders behind its last 64 key versions, and the order that deleted it.
Each kind of command needed its own digest, since copies of one order differ in salts, clocks and the tenants that they found. None knew of an order that only found a tenant, so such a repeat was [refused](bugs/repeated-order-meets-later-tenant.md).
And a copy that came after its digest was gone applied again.

## The design

Logging an order gives it the next number. Its record has its id and key, what it is about, the view's revision, and its outcome. The table keeps 65,536 records, in about 4 MB.

| Question | Choice | Why not the other |
|---|---|---|
| Which tenants does a repeat mean? | Those that had been made by the record's revision | A list of ids takes 24 KB for each order about 3,000 tenants |
| Is a refusal final? | A wrong order stays refused. One that was not safe yet is judged again, unless a later order about its tenant or node has overtaken it | The manual tells clients to follow a 409's advice and repeat the order under its key. If that were final, they would loop for ever |
| What of a copy whose record is gone? | A key node notes its view's revision in each order, and control refuses one from before its oldest record | To fetch a number first costs every order a round trip, and some orders are taken with no leader |
| What of an order that is too large for one command? | Its parts are numbered, and a tenant's part goes by its place among all tenants ever made | Chunks of the list that a copy found would shift as tenants are deleted |

A revocation of an access key is the one repeat that runs again, if the key is live. Its success must mean that the key is refused.

The leader's own rotations and counts of usage stay out of the table. Nobody repeats them, and they would crowd operators' orders out.

## Format 4

`orders_of_format_4.rs` has the five memories. A cluster of format 4 uses only those. After the rise, an order that they know stays under their rules, and every other goes to the table.

To convert them at the rise was the first idea. But digests cannot be turned back into ids. The second was to consult them and then log the repeat in the table. That would have fixed its tenants as of the repeat, and not of the order.

When that file goes, so do its calls, and `TenantRecord::orders`, `State::obeyed` and `State::keys_used` keep only their bytes.

## What is not covered

- A client that repeats a key after 65,536 later orders gives a new order. Nothing can tell it from one.
- The leader refuses some orders before it logs them, such as a deletion while a version is held. Those leave no record, so a late copy is judged afresh, as before. One that names no known tenant [now leaves one](bugs/forgotten-order-applies-again.md).

## Tests

`tests/state/orders.rs`. One earlier test gave two different commands the same order id, which now makes the second a repeat. It has two orders.
