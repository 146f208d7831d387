# Further disks make control drop certificates sooner than the manual says

Open. A model found it by reading, in a test that looked for earlier bugs' mistakes elsewhere. It has no script.

**How it shows.** Control should keep a tenant's last 100 certificates until all together have two million nodes' reports. With 150 nodes of eight disks it keeps fewer from about 1,670 certificates on, instead of 13,300. An export names the ones that it lacks.

**Cause.** Each disk reports for itself, and `MAX_REPORTS_KEPT` counts those reports.

**Why it stays.** The limit bounds control's state, which each key node keeps in memory and each backup copies. Counting nodes is one line, but would let that part grow eightfold, and no state of that size has been run. It was not built. Summing a node's disks would change what a certificate shows.

**Expected failure.** `certificates_are_kept_until_they_have_the_reports_of_two_million_nodes`.
