# A job's progress misled in three ways

Found by a model that followed the manual. Each test failed before its fix.

**A healthy job opened with `Blocked: [key-not-spread]`.** The voters report a new key only with their next renewal. For the key's first ten seconds, a sound voter is now named only if nothing else is left to wait for. A new kind of blocker would also have done, but scripts match on kinds.
Test: `a_new_key_on_its_way_blocks_a_job_only_if_that_lasts_or_nothing_else_is_left`.

**The bar first showed 100%, and a title could stand over the last phase's lines.** The title, the lines and the position were set one by one. Each drew a frame, and the library dropped some to limit its rate. All three now change in one frame.
Test: `test_each_frame_has_the_bar_and_the_lines_of_its_title`.

**A job that a lost chunk blocked said "Done: 0 B, at 369.7 kB/s" and "about 2s to go".** A node's rate counts what it has tried, also if nothing came of it. A sweep that is held up now has no time left, and a rate of at most its mean. The deadline's warning goes by the slowest node that has a rate, so one node without an estimate does not hide it.
Test: `a_sweep_that_is_held_up_has_no_time_left_and_no_rate_beyond_what_it_has_done`.

**Left.** The metric `swept_bytes_total` still counts those tries.
