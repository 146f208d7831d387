# Hung up puts escape quota

**This is open.** A model-run test of S3 found it, with `repro/open/s3-hung_up_puts_escape_the_quota`.

**How it shows.** A PUT whose client hangs up during the commit is stored, but not counted for ten minutes. A tenant so stored seven times its quota in 15 s.

**The cause, by reading.** `Backend::change` reports a write only after the commit has returned, and a hang-up drops that future.

**A proposed fix.** Report from a drop guard. Nothing was tried yet.

**The test.** `test_puts_whose_clients_hang_up_count_for_the_quota` is expected to fail.
