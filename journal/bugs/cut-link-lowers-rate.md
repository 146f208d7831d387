# Cut link lowers rate

**This is open.** A model-run test of S3 found it, with `repro/open/s3-one_cut_link_breaks_tenants_rate`.

**How it shows.** One cut link between storage nodes can hold a tenant to one gateway's share of its rate.

**The cause, by reading.** `Rates::claim` asks only the tenant's home gateway, and keeps its last share if that fails.

**A proposed fix.** Claim through another gateway after a few failures. Nothing was tried yet.

**The test.** `test_one_cut_link_does_not_lower_a_tenants_rate` is expected to fail.
