# Evidence omits dropped certificates

A model-run test of large and odd input found it, with `repro/open/stress-evidence_is_silent_on_dropped_certificates`.

**How it showed.** `evidence export` has only a tenant's last 100 certificates, and no caveat says so.

**The cause.** Control keeps 100 certificates, and `export_tenant` never compares them with the destroyed versions.

**The fix.** A caveat names each destroyed version that no saved certificate covers. That also holds for certificates that a restore lost.

**The test.** `test_an_export_says_that_it_lacks_the_oldest_certificates`.
