# Health checks locked the admins out

External script: `deploy-health_checks_lock_out_admins`. Found by a model-run test of deployment.

**How it showed.** With 300 monitors on each key node, `key revoke` reached none of them.

**Cause.** The admin listener stopped accepting at 256 connections, and closed none that stayed in use.

**Fix.** At that number the oldest connection is closed between requests, as on the S3 port. A request that is running is finished first.

**Test.** `monitors_that_keep_their_connections_lock_nobody_out_and_cut_no_request_short` failed without the fix and passes with it. The script holds.
