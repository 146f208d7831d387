# A node that was cut off called a new access key unknown

Found by an independent check of the promises under faults.

**How it showed.** After `access-key add` or `tenant create` had returned, a storage node that could not reach control answered 403 `InvalidAccessKeyId` until its lease ended. SDKs do not retry that.

**Cause.** The gateway waited a second for the key to show in its view, and took silence for "no". A lease proves that a node has missed no withdrawal, not that it has missed no addition. A CORS preflight did not wait at all. A change of settings waited two seconds, and then answered with the old values.

**Fix.** All three use `Member::view_showing_or_current`. A view is current once it has the revision of a grant whose renewal began after the question. Without that in three seconds, the answer is 503.

**Not chosen, and not built.** A new call for control's revision: the previous release's control does not serve it, and strangers would set its rate. Making `access-key add` outwait the leases, as `admin-token add` does: one cut-off node would delay every new key and tenant.

**Cost.** An unknown key waits for the next renewal, up to about a second, and twice if the request has an `Origin`. A preflight with an unknown key now waits once too, so its timing tells what `InvalidAccessKeyId` tells anyway. While control does not answer, a revoked key gets 503.

**Test.** The scenarios in `new_keys.rs`. The three that expect 503 got 403 before the fix. The change of settings has no test of its own.

**Expected failure.** `test_a_node_that_is_cut_off_does_not_deny_that_the_upgrade_has_ended` shows the same mistake with the cluster's format, which had only been suspected. Just after an upgrade from format 4 has ended, a node that is cut off answers 501 to `PutBucketCors`. One that must first fetch the access key's secret answers 503.

**Since format 7.** No node serves in format 4 or 5, so what was left of this in those formats cannot happen, and its expected failure is gone (`../two-formats.md`).
