# A standing order stops without a word

**Found by** a model's reading of the code, and then a run.

**How it showed.** A version's destruction was put off by 30 days. The active version then reached eight times the standing order's age, and `status` showed nothing.

**Cause.** `tenants_to_rekey` skips each tenant that has a job, and a job stays open for as long as its destruction is put off.

**Fix.** `status` warns with `rekey-overdue` of each tenant whose oldest live version is past its order's age, whatever the reason. The help no longer promises more. The job still does not begin: it would revoke keys and rewrite all data, and yet leave the oldest key, which an admin chose to keep.

**Test.** `test_a_standing_order_that_begins_no_job_says_so`.
