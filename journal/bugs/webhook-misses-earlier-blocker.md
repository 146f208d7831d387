# A new webhook never hears of a job that is blocked already

**Found by** a model-run test of clients.

**How it showed.** A webhook was set beside a job that was blocked and overdue. `webhook test` arrived, and neither event did.

**Cause.** `note_blocked` and `note_overdue` mark a job as announced even if no webhook is set, and setting one clears no mark.

**Fix.** From format 8, setting a webhook where there was none clears the marks. To set it again, as for a new secret, repeats nothing.

**Test.** `test_a_new_webhook_hears_of_a_job_that_is_blocked_already`.
