# Deleting a tenant during a leak's job made its certificate understate the leak

Script: `t3ops-deletion_shrinks_exposure_in_certificate.py`. Found by a model-run test of the operator's tools.

**How it showed.** Of 20 exposed objects the certificate counted 3, those that a client had deleted.

**Cause.** The deletion joins the open job, but its own deletes were not remembered for the list.

**Fix.** They are remembered like any others. If no job is open, the deletion's job is a new one, and the rows are forgotten as those of any earlier job are.

**Cost.** Deleting a tenant that has had a job writes a row for each exposed version. If it ends a leak's job, those names stay.

**Test.** `a_deletion_that_ends_a_leaks_job_keeps_its_list_and_any_other_leaves_none` fails without the fix and passes with it. The script holds.
