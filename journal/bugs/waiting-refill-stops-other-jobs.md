# A refill that waits holds up other tenants' jobs

**Found by** the design's own list of limits.

**How it showed.** Under a code, a refill waits for one tenant's chunk. Another tenant's job then gets no proof, though all its shards read.

**Cause.** A member does not count in a group until its refill has ended, and the group has fewer than `safe` without it.

**Proposed fix.** Let a member that is still refilling confirm the shards that it has, as a deputy does.

**Test.** None yet. One under 4+2 failed another tenant's reads on two nodes and emptied a third. It showed the bug in 19 runs of 20, and why the job once ended is not known, so it cannot be an expected failure.
