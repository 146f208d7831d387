# Certificate forgets key calls

**This is open.** A model-run test of the core found it, with `core-certificate_forgets_key_calls`.

**How it shows.** A certificate's `key_calls` omits those from before a storage node's last start.

**The cause, by reading.** `Sweep::totals` keeps `key_calls` only in memory.

**A proposed fix.** Store it with the other totals. Nothing was tried yet.

**The test.** `test_a_certificate_counts_key_calls_from_before_a_restart` is expected to fail.
