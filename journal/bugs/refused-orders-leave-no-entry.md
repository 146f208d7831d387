# Newer orders were refused with no audit entry

**Found by** a model-run test of the promises.

**How it showed.** `key rekey` and `access-key rotate` exited 3 during an incident, and the audit did not show who had asked.

**Cause.** Each order audited its own refusals, and new ones forgot to.

**Fix.** The API's token check records `order-refused` for every order that ends in a 4xx. It commits a plain entry and no order, which would overtake others that are blocked. The entry has the route's template and known names only, since a mistyped request may hold a secret. A `rekey` beside an open job and a waiver of no key get 200, so they have entries of their own.

**Cost.** One commit for each refusal, and some have two entries. There is none without a leader, under a leader of 0.4.0, or past the token's allowance.

**Test.** `every_route_puts_a_refused_order_into_the_audit`.
