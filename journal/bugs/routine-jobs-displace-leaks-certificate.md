# Routine jobs displace a leak's certificate

**Found by** a model's reading of the journal.

**How it showed.** After 100 routine jobs of a tenant, the certificate and the exposure list of its leak are gone. In a very large cluster, [five jobs for all tenants](further-disks-displace-certificates.md) do the same.

**Cause.** `make_room_for` drops a tenant's oldest certificate, whatever it was for.

**Proposed fix.** Drop routine certificates first. When only those of leaks are left, sum their reports instead.

**Test.** `test_routine_jobs_displace_no_certificate_of_a_leak` is expected to fail.
