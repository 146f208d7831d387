# The exposure list forgot a version whose delete was held up

External script: `history-exposure_forgets_held_up_delete`.

**Found by** a model-run check of a recorded load, in about one job of fifty, with no fault.

**How it showed.** An object was read after the revocation had returned, and was then missing from `exposure`. The certificate could still count it.

**Cause.** A removed version is remembered only if the commit names the job. The gateway filled that in once, before its queues and retries.

**Fix.** The range's leader puts its own newest job into the command before it proposes it, so nothing new is logged and old gateways are covered. It does so under a lease, and without one it hands over.
A node's fence waits until the entries that it had proposed are applied, or it no longer leads. A delete then either shows before the revocation returns, or is remembered.
Having the gateway's fence wait instead would have tied each revocation to its slowest request.

The fence waits half a lease at most, so that a range which cannot commit holds up no revocation, and nothing waits for a leader whose lease has ended.
In both cases the range's reads wait for those entries instead, at every replica. No client can then see the version after the revocation, so its delete counts as earlier.

**Cost.** The leader decodes each command once more, and looks at its lease for each round of reads. A revocation waits for one commit.
A range that can confirm reads but commit nothing serves no read from a fence until it commits again, or has another leader.

**Tests.** All three in `catalog/tests/ranges/exposure.rs` fail with their part of the fix switched off, and pass with it. The script holds.
