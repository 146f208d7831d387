# The list of exposed objects outgrows the certificate's count

Script: `repro/cases/keys-exposure_differs_from_certificate.py`. Found by a model-run test of the keys.

**How it shows.** The list grew by one after the certificate was signed.

**Cause.** The list is made from live rows at each call, and the certificate's count leaves unfinished uploads out (`objects/src/exposed.rs`).

**Open.** `test_the_list_of_exposed_objects_stays_as_the_certificate_counts_it` in `tests/clients/known_issues` is expected to fail.
