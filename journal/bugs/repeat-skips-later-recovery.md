# Open: a repeated `skip-recovery` skips a later recovery

Suspected in a model-run reading of the admin API, and shown on real processes.

**How it shows.** A voter is let vote without recovery, and crashes again. The same request, under the same `Idempotency-Key`, lets it vote again. The operator meant to accept that risk only for the first crash. The audit has both.

**Cause.** Control remembers orders, but this one must work without control, and the node keeps no record of it across a restart.

**A way to fix it.** The node could store the ids of the latest such orders before it obeys them, or the order could name the start that it is for. The first needs a new file, and must not block the way out on a full disk. The second changes the API. Neither has been tried.

**Test.** `test_a_repeated_skip_recovery_does_not_skip_a_later_recovery` is expected to fail.
