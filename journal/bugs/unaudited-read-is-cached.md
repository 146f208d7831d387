# A chunk that was read while a revocation spread was cached as audited

Script: `repro/open/fence-read_during_fence_is_never_audited`. A model-run test of the fence found it.

**Shown.** Objects were read under the revoked key after `key revoke` had returned, and the audit had no read of their chunks.

**Cause.** A gateway cached a chunk under the fences that it knew of. Its holder or relay might not know them yet, and then used a kept data key or its own cache. A holder also used kept keys between seeing a revocation and raising its store's fence.

**Fix.** A read carries the gateway's count of the tenant's fences. A holder that knows of fewer catches up first, or refuses, and then goes by its view. A relay caches under the higher count, and passes that on.
The view's revision would have made reads wait for every change of the cluster. The count makes them wait only for a revocation.

**Cost.** A read may wait a moment for a holder that is behind, until it is hedged. The count is sent only in format 6.

**Tests.** `a_caller_that_knows_of_a_revocation_first_gets_only_an_audited_read` and `a_relay_that_lacks_a_revocation_answers_nothing_from_before_it`.
