# Cut at return invents disk

**This is open.** A model-run test of power cuts and volumes found it, with `repro/open/power-cut_at_return_invents_a_disk`.

**How it shows.** A power cut just as an evicted node returns makes certificates list a disk that never existed. The real disk's erasure gets no addendum.

**The cause, by reading.** Control gives a new incarnation, which the disk never stores. The next start files that as a former disk.

**A proposed fix.** Store a nonce before every registration, so that a repeat gets the same answer. Nothing was tried yet.

**The test.** `test_a_power_cut_as_an_evicted_node_returns_invents_no_disk` is expected to fail.
