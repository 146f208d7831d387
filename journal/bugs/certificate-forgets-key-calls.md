# A certificate forgot key calls

A model-run test of the core found it, with `core-certificate_forgets_key_calls`.

**How it showed.** A certificate's `key_calls` omitted those from before a storage node's last start.

**Cause.** `Sweep::totals` kept `key_calls` only in memory.

**Fix.** From format 6 the log of drops has them beside the other totals, by the key that the copies were under. It needs no further sync.

**Left.** A crash loses the calls of runs that had not yet swapped anything in. Those runs are made again, and counted then.

**Tests.** `test_a_certificate_counts_key_calls_from_before_a_restart` and `a_sweeps_key_calls_outlast_a_restart`.
