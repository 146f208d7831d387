# Limited jobs used up a full disk that cannot punch holes

Script: `t8core-no_hole_punching_wedges_jobs.py`. Found by a model-run test of the core, in [the fix for interrupted sweeps](interrupted-sweep-on-full-disk.md).

**How it showed.** Six jobs under `sweep limit` took all of the headroom and stood for good. On disks of 256 MiB no node then started again.

**Cause.** A limited sweep copies a second's worth at a time, and counts on holes to give that space back. Without them each job held a half-copied segment twice, and none could finish.

**Fix.** On a tight disk a rewrite first tries a hole past the end of its source. If that fails, it waits for the limit for all of its copies, and then moves them in one turn, which no pause cuts short.

**What failed on the way.** The turn at first still gave only a part's room, which is under a segment once metadata has taken its share of the headroom (`t9disks-no_holes_still_wedges_jobs.py`).

**Cost.** One more system call for each part, on tight disks only. Without holes the limit is met in bursts of a segment.

**Test.** `jobs_under_a_limit_end_on_a_full_disk_that_cannot_punch_holes` failed without the fix and passes with it. Both scripts hold.
