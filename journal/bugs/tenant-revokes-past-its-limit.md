# A tenant's token revoked past its limit

External script: `repro/open/keys-tenants_token_revokes_past_its_limit`. Found by a model-run test of the keys.

**How it showed.** After four revocations, one more through each of three key nodes made seven.

**Cause.** Each key node counted under a lock of its own.

**Fix.** From format 6 control counts, both before it makes a key and as it applies the order. A repeat of the fifth order is no longer refused.

**Cost.** The key nodes' count stays for clusters that are being upgraded.

**Test.** `a_tenants_token_revokes_five_times_in_an_hour_and_may_repeat_the_fifth`.
