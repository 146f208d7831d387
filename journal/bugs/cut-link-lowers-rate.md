# Cut link lowers rate

A model-run test of S3 found it, with `repro/open/s3-one_cut_link_breaks_tenants_rate`.

**How it showed.** One cut link between storage nodes can hold a tenant to one gateway's share of its rate.

**The cause.** `Rates::claim` asked only the tenant's home gateway, and kept its last share if that failed.

**The fix.** After a failed claim, a gateway claims through a random third one, and stays with it while that works. The home books the claim under its true sender, so the shares still add up to one.

**The cost.** A second call for each relayed claim. Nodes of 0.2.0 refuse both new calls, so beside them the last share stays, as before.

**The test.** `test_one_cut_link_does_not_lower_a_tenants_rate` failed without the fix and passes with it. The script and its control hold.
