# The webhook is silent on a blocker that follows another

**Found by** a model-run test of clients.

**How it showed.** A job was paused, a node died, and the job was resumed. The only `job.blocked` named the pause.

**Cause.** `JobWatch::judge` remembers only the job's id. Another event needs ten seconds with no blocker at all.

**Fix.** From format 8, control stores the kinds that each event named, and whether its job was routine. It announces the job again once another kind has lasted ten seconds, or the job answers a leak. The leader's memory would not do: a new leader would either repeat every event or miss one. An event names each kind before it names any twice.

**Cost.** A job that is blocked as the format rises is announced once more.

**Test.** `test_the_webhook_hears_of_a_blocker_that_follows_a_pause`, and `a_blocked_job_is_announced_again_once_it_answers_a_leak_and_to_a_new_webhook`.
