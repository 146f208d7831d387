# A pause gives two alerts, which name sound nodes

**Found by** a model-run test of the status page in a browser.

**How it showed.** A paused job had the alert `paused`, and a second, `job-waits: storage-1`, with the same advice.

**Cause.** Each node that has not swept gives the blocker `paused`. `waiting_jobs` makes a problem of the first, with its node, and the page shows both.

**Fix.** A pause names no node, and neither does a wait for a backup. The page leaves out a problem that the job's own alert has shown.

**Test.** `test_a_pause_gives_one_alert`.
