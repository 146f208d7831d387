# A certificate could lack the time of its fence

External script: `keys-certificate_lacks_fence_time`. Found by a model-run test of the keys.

**How it showed.** The field was null for every deleted tenant, and for about a tenth of the jobs in runs with faults.

**Cause.** A task that the order spawned committed the time, and the job did not wait for it. A deletion never committed it.

**Fix.** A chore of the leader commits it for any job that lacks it. From format 4 a job's survey begins only after that.

**Cost.** Just after a key node has died, a small job's key is destroyed up to a lease later. Its certificate waited as long already.

**Tests.** `a_small_job_beside_a_dead_key_node_is_verified_only_after_its_fence_holds` and `a_tenant_is_deleted_on_proof_and_only_when_nothing_is_held` fail without the fix and pass with it. The script holds.
The tests of the state machine now note each fence at once, so that none of their proofs rests on this wait.
Two of them send it late instead: `a_fence_that_is_noted_after_the_last_disk_begins_the_survey` and `a_late_fence_of_an_earlier_revocation_does_not_count_for_a_further_one`. Each fails with its rule switched off.
