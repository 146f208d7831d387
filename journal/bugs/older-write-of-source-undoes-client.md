# The source's older write undid a client's later change

Found by a model-run test of the import.

**How it showed.** The source overwrote a key, and a client later deleted or tagged it in Keyfall. The next run brought the object back or replaced the tags, and exited 0. With versioning, a version went on top of a client's later one of the same second.

**Cause.** A client's mark was about one version, and the source's write was another. The command compared the source's milliseconds with Keyfall's listed seconds.

**Fix.** The range decides, in milliseconds. It refuses a version that is older than a client's latest one, or that would replace one that a client has changed. When a client does away with an imported version, the key keeps the date, and older versions stay out.

**Not chosen.** Keeping every later write out of a deleted key, which needs no clock. The manual has the operator delete what the source deleted, and the source may write that key again.

**Cost.** One more row for each such key, and one more lookup in each delete. A source whose clock is ahead can still pass an older write for a newer. A key that was never imported keeps no date, since every delete would then leave a row.

**Test.** `test_an_uncopied_older_write_undoes_no_clients_change` failed before the fix. `a_clients_marker_keeps_older_versions_out_even_once_it_is_cleaned_up` covers versioning.

**Since format 7** [a bucket is closed while it is imported](../closed-imports.md), and no clock decides. `test_a_key_that_a_client_deleted_stays_deleted_though_the_sources_clock_is_ahead` passes, with MinIO five minutes ahead of the cluster.
