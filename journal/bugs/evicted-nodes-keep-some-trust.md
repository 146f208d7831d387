# Evicted nodes keep some trust

Open. What the fixes for [voters that left](evicted-voters-sign.md) and for [a node that is being evicted](evicted-node-gets-new-keys.md) left; found by reading them.

**How it shows.** Two voters are killed, replaced and evicted. The identities on their disks sign a made-up certificate, and `certificate verify` accepts it.

**Cause.** A voter erases its identity only if it runs again, and an offline check cannot know who has left. Only a new CA ends such an identity.

**Test.** `test_voters_that_were_evicted_while_down_cannot_sign_a_certificate`, seen to fail.
