# Control's model ran its coded groups without data

**Found by** switching [a fix](evicted-node-waits-for-dead-one.md) off. The model of outages still passed 260 seeds under 4+2.

**How it showed.** None of 60 such runs had committed a chunk, and only a quarter of the runs with copies had. So they checked moves and proofs of empty groups.

**Cause.** A write under 4+2 needs all six acknowledgements in one epoch, and the random faults began with the first step.

**Fix.** Three runs in five first commit chunks at rest, and the tests fail if too few runs have one.

**What that found.** One seed of 3,000 with copies broke the check of witnesses. A group had moved back to a former member with a flipped bit that nobody had met, while another member had shed its copy to its deputy. The chunk had three good copies. The model had counted that flip as mended once the group's members were whole, and now counts it again when its disk becomes a witness.

**Cost.** None.

**Test.** `so_does_every_job_on_four_plus_two` and its siblings count the runs that had a chunk.
