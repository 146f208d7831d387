# A gap begins late if the clocks go back while control has no leader

**Found by** a model's reading of the code, and then a run.

**How it showed.** Control's voters crashed, every clock went back a minute, and a gateway answered a GET and crashed. The GET had no record, and the only gap began about 50 s after its date.

**Cause.** A new leader has nothing in `watched`, so `Clocks::step` notes no step. `start_of_gap` then has no setback by which to widen the gap.

**Proposed fix.** Let a rise in the steady clock's lead, which `note_lead` measures across leaders, count as a setback. Or stamp batches with the steady clock.

**Test.** `test_a_gap_covers_a_read_after_the_clocks_went_back_with_no_leader` is expected to fail. It waits until the clocks have made up for the step. Setting them forward instead hid the read even where control kept its leader, so that short cut would not show this cause.
