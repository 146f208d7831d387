# A power cut in a sweep lowers the certificate's counts

Script: `repro/cases/power-cut_in_sweep_falsifies_certificate.py`. Found by a model-run test of power cuts.

**How it shows.** A node that had rewritten 200 copies was certified with 87. No data was lost.

**Cause.** The totals are appended to `segments/drops` before a source is unlinked, and that file is never synced (`store/src/drops.rs`).

**Open.** `test_a_certificate_counts_what_was_rewritten_before_a_cut` in `tests/clients/known_issues` is expected to fail.
