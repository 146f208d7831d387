# Repeated orders revived a tenant, or met a later one

Found by a model-run test of the admin API. Script: `t8clients-repeated_create_revives_tenant.py`.

**How it showed.** Each of these was sent again under its `Idempotency-Key`:

- `POST /tenants` made a deleted tenant again, or showed the secret of a later tenant of that name.
- `DELETE /tenants/T` spared a later tenant, but answered with its status.
- A rotation, revocation or reprotection of `"all"` took in the tenants that were made since.

**Cause.** All three looked tenants up as they are now, and not as the order first found them.

**Fix.** Nothing new is stored, and no logged command has changed.

- A creation is refused if a tenant that it made, as its first key version tells, is deleted. An order that only found the tenant is known by its idempotency key. If the name has had several tenants, the order that made the present one must come before it among those keys.
- From format 4, a deletion asks for the status of the tenant that it meant.
- `"all"` leaves out tenants that are newer than the first key version that the order made. It is not only the tenants that have obeyed, since an order of over 10,000 may have been cut short.

**What that left.** A repeat that only found a tenant was also refused if the name had an earlier tenant, and the present one was made without an idempotency key, or over 4,096 orders ago (`t9ops-repeat_of_creation_refused.py`).
Nothing stored told it from a later tenant, whose secret the repeat must not get. And an order about `"all"` that made no key version still took in later tenants.
The [table of orders](../table-of-orders.md) mends both from format 5. `test_a_repeated_creation_finds_a_tenant_whose_name_was_used_before` was an expected failure, and passes.

**Tests.** `the_repeat_of_a_creation_neither_revives_its_tenant_nor_shows_a_later_ones_secret`, `the_repeat_of_an_order_about_all_tenants_skips_those_made_since` and `the_repeat_of_a_second_order_to_delete_keeps_a_later_tenant_of_that_name` were seen to fail without the fix and to pass with it, and the script holds.
