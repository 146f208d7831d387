# Reads failed while all holders of a chunk were being evicted

Script: `repro/cases/store-evicting_three_refuses_reads.py`. Found by a model-run test of the store.

**How it showed.** Three old nodes were evicted one after the other. All were up, but GETs failed until each group had moved.

**Cause.** Only a holder opens a copy, and a barred holder gets no key.

**Fix.** The gateway asks its own node last. That fetches the sealed record from a barred holder (`store.read-sealed`), unwraps its key as for a copy of its own, through the
custodian if it is revoked, and checks the digest. Refusing the second and third order was the other way, but it would leave machines in the wrong hands with their keys.

**Cost.** Such reads take more steps. Other reads do not change.

**Test.** The scenario `an_object_is_read_while_all_its_holders_are_being_evicted` failed before the fix and passes with it. The script held.
