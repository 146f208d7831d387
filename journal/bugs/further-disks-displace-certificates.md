# Further disks make control drop certificates sooner than the manual says

A model found it by reading, in a test that looked for earlier bugs' mistakes elsewhere. It has no script.

**How it shows.** Control should keep a tenant's last 100 certificates until all together have two million nodes' reports. With 150 nodes of eight disks it keeps fewer from about 1,670 certificates on, instead of 13,300. An export names the ones that it lacks.

**Cause.** Each disk reports for itself, and `MAX_REPORTS_KEPT` counts those reports.

With 3,000 tenants the first `reprotect --all` passed the limit. Each later job then dropped its tenant's previous certificate and exposure list, and nothing said so.

**Fix.** From format 7 a large cluster keeps one report for each node. Each drop is audited, and `status` warns when one more job for every tenant would pass the limit. The figures are by arithmetic, for 3,000 tenants on 150 nodes of eight disks.

| Option | Reports for one job of every tenant | Such jobs kept |
|---|---|---|
| A report for each disk, as before | 3.6 million | 1 |
| The same, with a limit that counts nodes | 3.6 million | 4, in eight times the state |
| Always sum | 450,000 | 4, but small clusters lose the disks' reports for no gain |
| Sum once disks times tenants or certificates pass 500,000 (chosen) | 450,000 | 4 |

A sum would have made the dry run's rate eight times too high, and a job's last sample too large. So the record also keeps the fullest disk's work, and the sampler sums what it compares.

**Left.** The fifth such job dropped the first, until [format 8](routine-jobs-displace-leaks-certificate.md). The warning lasts, since an export frees nothing.

**Test.** `certificates_are_kept_until_they_have_the_reports_of_two_million_nodes`, which was the expected failure.
