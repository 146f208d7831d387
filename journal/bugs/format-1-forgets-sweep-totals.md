# Open: an upgrade from 0.1.0 in mid-sweep lowers the certificate's counts

Found by a model-run test of the operator's tools.

**How it shows.** About 1,470 of 2,250 rewritten copies were certified, in two runs. No data is lost, and both proofs hold.

**Cause.** 0.1.0 keeps a sweep's totals in memory, so they end with its process. This release stores them only from format 2, so that the upgrade can be undone.

**Why it is open.** What 0.1.0 has counted is on no storage node's disk, and a rewritten copy does not say that a sweep wrote it. Let jobs end before that upgrade.

**Test.** `a_sweeps_totals_outlast_a_restart_in_format_1` is expected to fail. It restarts this release in format 1, since the tests have no binary of 0.1.0.
