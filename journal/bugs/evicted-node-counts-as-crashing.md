# An evicted node was evicted again and again

Found by the simulation's seeds, soon after nodes that keep crashing came to count as sick. No release had it.

**How it showed.** Long after the faults had ended, a node rejoined and was evicted within a tenth of a second, over 80 times.

**Cause.** An eviction makes a running node start again. That counted as one more crash, so the node rejoined sick, and had by then been unfit for longer than `evict_after`.

**Fix.** The start of an evicted node ends its row of crashes.

**Cost.** A node that really goes on crashing is a member again for five more crashes and `evict_after`.

**Test.** `the_restart_that_an_eviction_forces_is_no_crash` failed before the change.
