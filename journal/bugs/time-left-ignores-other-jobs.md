# A job's time left ignored the jobs beside it

**Cause.** A node reports one rate for all its sweeps, and `status` gave all of it to each job. So the time left, and the warning about the deadline, were too hopeful by up to the number of jobs. It was found by reading.

**Fix.** Each job gets the part of that rate which [its turns](../jobs-go-first.md#the-time-left) will give it.

**Test.** `the_time_left_counts_the_turns_of_the_jobs_that_share_the_disk`.
