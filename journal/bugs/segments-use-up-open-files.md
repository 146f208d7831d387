# Segments used up a low limit on open files

Found by a model-run test of the S3 clients.

**How it showed.** Under a hard limit of 1,024, about 980 tenants with one object each stopped every storage node for good. No fence could be stored.

**Cause.** The store kept up to 2,048 files open, whatever the limit.

**Fix.** It keeps at most a quarter of the limit.

**Cost.** Under a limit below 8,192, files are opened again more often.

**Test.** `test_segments_leave_a_node_its_files`. It fails without the fix and passes with it, and the case that showed the bug holds.
