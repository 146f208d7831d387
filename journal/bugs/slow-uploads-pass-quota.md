# Slow uploads passed a quota by themselves

Script: `t4orders-slow_uploads_still_pass_quota.py`. Found by a model-run test of [the first fix](quota-passed-by-running-uploads.md).

**How it showed.** Eight PUTs of 40 s each stored 320 MiB under a quota of 8, with no other write.

**Cause.** Usage came from the catalog alone, where an upload has no row before its end.

**Fix.** From format 4 each renewal says how many bytes the node's running uploads have brought, and control adds them to its count. If only that sum reaches the quota, it waits half a lease and
takes the newer reports, or an upload that had just ended would count twice. Announced lengths do not count, since a client that sends nothing would shut its tenant out.

**Cost.** A look at the view for each piece of a body, and a lock if the tenant has a quota. A slow overwrite counts beside the version that it will replace.

**Test.** `test_running_uploads_count_together_and_only_while_they_run` fails without the fix and passes with it, and the script holds.
