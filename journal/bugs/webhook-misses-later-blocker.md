# The webhook is silent on a blocker that follows another

**Found by** a model-run test of clients.

**How it showed.** A job was paused, a node died, and the job was resumed. The only `job.blocked` named the pause.

**Cause.** `JobWatch::judge` remembers only the job's id. Another event needs ten seconds with no blocker at all.

**Proposed fix.** Announce again when a new kind of blocker has lasted ten seconds, or the job stops being routine.

**Test.** `test_the_webhook_hears_of_a_blocker_that_follows_a_pause` is expected to fail.
