# Evidence omits dropped certificates

**This is open.** A model-run test of large and odd input found it, with `repro/open/stress-evidence_is_silent_on_dropped_certificates`.

**How it shows.** `evidence export` has only a tenant's last 100 certificates, and no caveat says so.

**The cause, by reading.** Control keeps 100 certificates, and `export_tenant` never compares them with the destroyed versions.

**A proposed fix.** Add a caveat for each version that no saved certificate covers. Nothing was tried yet.

**The test.** `test_an_export_says_that_it_lacks_the_oldest_certificates` is expected to fail.
