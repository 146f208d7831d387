# A second `reprotect` was refused while 0.1.0 led control

Found by a model-run test of the operator's tools.

**How it showed.** Through an upgraded key node it exited 3 with "has a job already", though that job had ended.

**Cause.** That release attaches to the last job, open or not, and the newer key node calls every attachment a refusal.

**Fix.** In format 1 the key node repeats the order with `again` for each tenant that was left as it is and has no revoked version.

**Cost.** One more call for each such tenant, during that upgrade only.

**Test.** `only_an_open_job_stops_a_reprotection_while_the_first_release_leads`. It fails without the fix and passes with it. On real processes, with two voters of 0.1.0, 7524ba6 showed the bug and the fix held.
