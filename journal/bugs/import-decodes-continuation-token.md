# An import skipped objects after a page

External scripts: `repro/open/assume-import_skips_objects_after_a_page`. Found by a model-run test of the import.

**How it showed.** From a model of Ceph, 200 of 1,200 objects never arrived, and `--verify` exited 0. From MinIO every run stopped at the second page.

**Cause.** The client URL-decoded the continuation token, as it does a key. The paged test had only digits in its names.

**Fix.** The token goes back unchanged. The list of buckets follows its token too.

**Test.** `test_awkward_names_arrive_past_the_first_page` failed for MinIO before the fix. For SeaweedFS it passed before too.
