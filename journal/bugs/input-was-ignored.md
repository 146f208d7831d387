# Parts of a request were dropped or changed in silence

Found by a model-run test of the admin API and of S3 clients. Scripts: `t8clients-wrong_trailer_accepted.py` and `t8clients-page_refuses_valid_token.py`.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `DELETE /tenants/T` with `dry_run` in its query or body deleted the tenant | A route that took no query or body did not look at it | Every order refuses them, but for a body of `null` or `{}` | `an_order_with_what_its_route_does_not_take_is_refused` |
| Under an empty `Idempotency-Key`, a second `/reprotect` got 200 and revoked nothing | It counted as a key | It is refused | The same |
| A PUT with a wrong `Content-MD5` or an unannounced checksum in its trailer was stored | Only the announced `x-amz-checksum-` trailer was read | Any other gets `NotImplemented` | `test_bad_requests_are_refused_and_change_nothing` |
| The status page called a token with `=`, `+` or `/` unknown | It sent the token percent-encoded | It is sent as typed | "a token is sent as it was typed" |

**Cost.** Such a trailer is refused even if its sum is right.

Each test was seen to fail without its fix and to pass with it, and the scripts hold.
