# An abandonment stalled a job, and `key destroy` flooded the audit

External script: `repro/open/store-abandon_stalls_job_and_destroy_floods_audit`. Found by a model-run test of the store.

**How it showed.** After `node abandon`, a proven job went back to rewriting and stayed there, with no blocker. `key destroy` never answered, and left 19,000 audit entries a minute.

**Cause.** The abandonment voided the proof, and only a further report would have begun the next survey. The leader took a refusal with no blocker for a race, and tried again without end.

**Fix.** Each second the leader advances every job that can take a step, as it did for destructions that are due. That covers every command which voids a proof, needs no new format, and frees a job that is stuck already. Until then the job names `surveying`. A destruction is tried twice at most.

**Cost.** The new survey begins up to a second late.

**Test.** `a_proof_that_an_abandonment_voids_is_made_again`. Control's model and state tests also check after each step that a job which waits has a cause.
