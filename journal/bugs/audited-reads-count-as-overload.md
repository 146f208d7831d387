# Reads under a revoked key were refused on idle nodes

Script: `repro/open/fence-slower_reads_are_refused_as_overload`. A model-run test of the fence found it.

**Shown.** Where the voters' syncs took 20 ms, about half of 3,000 reads a second got `SlowDown` after a revocation.

**Cause.** The gateway takes any time at work beyond 15 ms for a queue in the cluster. An audited read only waits for syncs, which hundreds of reads share.

**Fix.** While a read waits for a chunk that may be under a revoked key, it does not count as load. Its lookup still does.
A target that follows the quickest recent reads was rejected, since rewritten and cached chunks would always set it.

**Cost.** A gateway cannot tell which old chunks are rewritten. So during a job, only their lookups, `s3.limits.requests` and the buffers hold that tenant's reads of old objects back, and a flood of them can queue at the disks.

**Test.** `test_reads_that_wait_for_a_slow_audit_are_not_refused` fails on b3f03b15. Earlier forms did not, or not always: with syncs of a second the gateway took the wait for a failover.
