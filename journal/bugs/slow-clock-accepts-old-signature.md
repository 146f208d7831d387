# A slow clock accepts an old signature

**Open.** A model found it by reading the code, and it was a stated limit before a test showed it.

**How it shows.** A request that was signed 20 minutes ago is refused by one node, and served by another whose clock is ten minutes behind.

**Cause.** A signed header's 15 minutes go by the node's own clock.

**Test.** `test_a_node_whose_clock_is_behind_refuses_an_old_signature` is expected to fail.
