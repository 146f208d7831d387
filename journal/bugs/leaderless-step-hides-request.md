# A gap begins late if the clocks go back while control has no leader

**Found by** a model's reading of the code, and then a run.

**How it showed.** Control's voters crashed, every clock went back a minute, and a gateway answered a GET and crashed. The GET had no record, and the only gap began about 50 s after its date.

**Cause.** A new leader has nothing in `watched`, so `Clocks::step` notes no step. `start_of_gap` then has no setback by which to widen the gap.

**Fix.** Both ends of a gap have [stamps](../order-of-reads.md). If less time has passed between their dates than between their stamps, the clocks went back, and the gap is widened by that on both sides.

**Cost.** A holder also lists the segments on either side of such a step, or those that it leaves out would pass for a wide gap.

**Tests.** `test_a_gap_covers_a_read_after_the_clocks_went_back_with_no_leader` and `a_crashs_gap_has_the_dates_from_before_and_after_a_step_back_that_nobody_saw`.
