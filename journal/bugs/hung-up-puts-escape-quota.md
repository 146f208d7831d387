# Hung up puts escape quota

A model-run test of S3 found it, with `repro/open/s3-hung_up_puts_escape_the_quota`.

**How it showed.** A PUT whose client hangs up during the commit is stored, but not counted for ten minutes. A tenant so stored seven times its quota in 15 s.

**The cause.** `Backend::change` reported a write only after the commit had returned, and a hang-up drops that future.

**The fix.** A drop guard reports it. That alone is not enough, since the count that it causes can come before a slow commit, as after a timeout too. So a change with no known outcome is reported again, at doubling intervals, for two minutes. A task that carries the commit on was rejected: it would escape admission, and retry a write that nobody wants.

**The cost.** Up to seven more counts after such writes, if they could have reached the quota.

**The test.** `test_puts_whose_clients_hang_up_count_for_the_quota`, with a commit 0.3 s or 4 s after the hang-up, failed without the fix and passes with it. The script and its control hold.

**The script's margin.** Three later runs were not set up: all 450 PUTs timed out, and the tenant did not reach its quota. Only some of the PUTs that are given up commit, in one run 50 of 504, and the script needs 40 in its 15 s. By the code, the range refuses a commit once its gateway has said that nobody waits for it.
Three further runs held. So did a copy of the script that writes for 45 s: the tenant was stopped at 1.25 times its quota, where 0.2.0 let it reach 9.6 times and go on.
