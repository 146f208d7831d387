# Routine jobs displace a leak's certificate

**Found by** a model's reading of the journal.

**How it showed.** After 100 routine jobs of a tenant, the certificate and the exposure list of its leak are gone. In a very large cluster, [five jobs for all tenants](further-disks-displace-certificates.md) do the same.

**Cause.** `make_room_for` drops a tenant's oldest certificate, whatever it was for.

**Fix.** From format 8 a new certificate displaces only one of a routine job or a prune that has no list. If the tenant has none, nothing is dropped, and the new certificate gets one report, the sum of all nodes.

| Option | Fault |
|---|---|
| Sum the reports of the oldest leak's certificate | It is signed and attested, so it must never change |
| Drop the oldest leak's last | A hostile responder can erase a leak's evidence with 100 jobs |
| Keep all of them whole | That responder adds 7 KB to control's state with each job on 150 nodes |
| Sum the new one (chosen) | It lacks each node's figures |

**Cost.** Control's state and the catalog keep every leak's list for as long as the tenant exists. A summed certificate still has a hash for each range.

**Tests.** `no_job_displaces_the_certificate_of_a_leak` and `test_routine_jobs_displace_no_certificate_of_a_leak`.
