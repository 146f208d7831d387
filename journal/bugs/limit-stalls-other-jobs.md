# One tenant's sweep limit stopped the others' jobs

External scripts: `keys-limit_stalls_other_tenants`, `stress-limit_starves_other_jobs`. Found by a model-run test of keys and jobs and by a model-run stress test.

**How it showed.** Beside a job that was limited to 100 kB/s, a job with no limit rewrote nothing for a minute.

**Cause.** A node has three turns for large runs. A job has three workers, and each kept its turn while it waited for the limit.

**Fix.** A job under a limit has one worker, in a third lane of 16 turns. Setting or lifting a limit ends the running pass as a pause does, and the next begins at once in the right lane. The lane has a bound because each run holds keys and an output file.

**Cost.** A limited job no longer overlaps its key calls with its copying, so it may stay further below a high limit. Past 16 limited jobs on a node, those take turns among themselves, a run at a time.

**Test.** `a_limit_on_one_job_holds_up_no_other_whenever_it_is_set` failed without the fix and passes with it. Both scripts hold.
