# Evicted node leaves endless gap

**This is open.** A model-run test of keys and evidence found it, with `repro/open/keys-evicted_node_makes_every_read_unknown`.

**How it shows.** An evicted node that still runs leaves an endless gap in the log. No object of a later job is then `read: false`. Stop the node once it has erased its disk.

**The cause, by reading.** An evicted node is not flushed, and has no `down_since` while it holds a lease. So its gap runs until now.

**A proposed fix.** End its stream at the eviction. Nothing was tried yet.

**The test.** `test_an_evicted_node_that_runs_hides_no_later_read` is expected to fail.
