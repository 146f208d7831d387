# Evicted nodes keep some trust

Open. What the fixes for [voters that left](evicted-voters-sign.md) and for [a node that is being evicted](evicted-node-gets-new-keys.md) left; found by reading them.

**How it shows.** Two voters are killed, replaced and evicted. The identities on their disks sign a made-up certificate, and `certificate verify` accepts it.

**Cause.** A voter erases its identity only if it runs again, and an offline check cannot know who has left. Only a new CA ends such an identity.

**Why no offline check can mend it.** The check has only the file and `ca.pem`, and an eviction changes neither. What two voters sign before their eviction must verify for good.
Their disks can make the same bytes afterwards, for any contents and with any date. So a check that refuses the second refuses the first too.

- A list of evicted voters inside the certificate is left out by a forger.
- Signing keys that move on with time do not move on a disk that never runs again.
- Asking for every voter's signature gives no certificate while one is down, and fails as soon as all of one time have been replaced in this way.
- A list that the auditor fetches afresh would work, but would also refuse the true certificates that those voters signed. A new CA is just that, and `certificate show` then signs each anew.

**Test.** `test_voters_that_were_evicted_while_down_cannot_sign_a_certificate`, seen to fail.
