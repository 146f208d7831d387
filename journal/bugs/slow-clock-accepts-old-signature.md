# A slow clock accepted an old signature

A model found it by reading the code, and it was a stated limit before a test showed it. It has no script.

**How it showed.** A request that was signed 20 minutes ago was refused by one node, and served by another whose clock was ten minutes behind.

**Cause.** A signed header's 15 minutes went by the node's own clock.

**Fix.** A node whose clock stays behind also judges the age by the time that most storage nodes agree on, as far as control's clock or the least time bears it out.

**Not chosen.** The clock that ends presigned URLs. It never goes back, so after a correction of clocks that were far ahead it would refuse every request. For the same reason a node answers 503, not 403, for 30 s after its own clock has gone back: the common time is a few seconds old, and all clocks may have been corrected.

**Cost.** Three locks for each request. It used to serve the request in those 30 s. Now a correction of all clocks by over 15 minutes gives 503 for a second or two. While most clocks are behind, a repeat is accepted as before: the readings are those of a founding under fast clocks.

**Test.** `test_a_node_whose_clock_is_behind_refuses_an_old_signature` and `test_a_node_whose_clock_has_just_gone_back_serves_no_old_signature`.

**Expected failure.** `test_an_old_signature_is_refused_though_every_clock_is_behind` shows what is left.
