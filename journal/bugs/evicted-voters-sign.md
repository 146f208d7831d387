# The identities of voters that had left still signed certificates

External script: `known-evicted_voters_sign`. Found by a model-run test of the stated limits.

**How it showed.** The files `node.pem` of two drained voters signed a made-up certificate, which verified.

**Cause.** An identity says for good that its holder votes, and a node that left erased only its keys.

**Fix.** It also overwrites and removes its identity. The file `has-left` is written first, so a start finishes an erasure that was cut short, and a dev folder issues it no new identity.

**Left.** A voter that never runs again erases nothing, and a copy that was taken earlier stays valid. An offline check cannot know who has left since, and a forger can choose any date. Only a new CA ends those.

**Test.** `a_voter_that_has_left_keeps_no_identity_to_sign_with_and_is_given_none` failed before the fix and passes with it. The script held.

**Expected failure.** `test_voters_that_were_evicted_while_down_cannot_sign_a_certificate` shows what is left, in its case with no attestation.

**Why that has no fix** is argued in [evicted nodes keep some trust](evicted-nodes-keep-some-trust.md): with only `ca.pem`, a true certificate and a forged one have the same signers. To refuse every certificate without an attestation would pass that test. But it would refuse each true one until the CA's key has been fetched, and the manual promises a check with `ca.pem` alone.
