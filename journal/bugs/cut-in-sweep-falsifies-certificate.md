# A power cut in a sweep lowered the certificate's counts

External script: `power-cut_in_sweep_falsifies_certificate`. Found by a model-run test of power cuts.

**How it showed.** A node that had rewritten 200 copies was certified with 87. No data was lost.

**Cause.** The totals are appended to `segments/drops` before a source is unlinked, and that file was never synced.

**Fix.** It is synced before a sweep's source is unlinked or gets holes. After a failed write or sync it is written afresh within a second, and no longer only with the next drop.

**Cost.** One small sync for each output of a sweep. If that fails the source still goes, since that may be what frees the space.

**Test.** `a_sweeps_totals_are_exact_after_a_crash_or_power_cut_at_any_step` now also starts from only what was synced. The script holds.
The test failed with the fix switched off, and passes with it.
