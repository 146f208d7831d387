# An evicted node that ran made every later `read` null

Script: `repro/open/keys-evicted_node_makes_every_read_unknown`.

**Found by** a model-run test of keys and evidence.

**How it showed.** A node was evicted, and started so that it erased its disk. A later job of a new tenant then had `read: null` for every version.

**Cause.** Such a node holds a lease but stores no records, so its gap went on until now. Nothing said that it only refuses requests.

**Fix.** Control notes at the eviction the last start and time in which the node can have served. The gap after that has `only_refusals`, and `read` ignores it. For an eviction before format 6, the bound is the beginning of the node's present start.

**Rejected.** Ending the gap at the eviction would put the node's refusals in no record and no gap.

**Test.** `test_an_evicted_node_that_runs_hides_no_later_read` and `an_evicted_node_only_refuses_however_often_it_starts`.
