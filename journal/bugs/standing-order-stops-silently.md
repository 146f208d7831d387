# A standing order stops without a word

**Found by** a model's reading of the code, and then a run.

**How it showed.** A version's destruction was put off by 30 days. The active version then reached eight times the standing order's age, and `status` showed nothing.

**Cause.** `tenants_to_rekey` skips each tenant that has a job, and a job stays open for as long as its destruction is put off.

**Proposed fix.** Show a problem for each tenant whose oldest live version is past its order's age, whatever the reason.

**Test.** `test_a_standing_order_that_begins_no_job_says_so` is expected to fail.
