# Sealing keys are never replaced

**Found by** the design's own list of limits.

**How it showed.** After `reprotect --all`, names are sealed under the same key as before. Whoever stole a key node or a backup can read them from any later disk.

**Cause.** A job replaces tenants' keys. Nothing rewrites the catalog and the records' headers under another sealing key.

**Proposed fix.** A second kind of job, which draws a new sealing key and rewrites both.

**Test.** `test_names_get_a_new_sealing_key_after_every_key_has_leaked` is expected to fail.
