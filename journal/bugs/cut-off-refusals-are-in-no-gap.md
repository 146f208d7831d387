# Cut off refusals are in no gap

**This is open.** A model-run test of the design found it, with `repro/open/design-cut_off_nodes_answers_are_in_no_gap`.

**How it shows.** While a node is cut off, its refusals are in no record and no gap.

**The cause, by reading.** `Cursor::add` ends a silent node's gap at `down_since`, as if it then answered nobody.

**A proposed fix.** Leave the gap open, and mark its later part as refusals only. Nothing was tried yet.

**The test.** `test_a_cut_off_nodes_refusal_is_logged_or_in_a_gap` is expected to fail.
