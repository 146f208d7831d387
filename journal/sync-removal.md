# CI takes out every sync, with the tests that are known to notice first

**Problem.** The script that removes each sync had never run whole, and was not in CI. It tried whole test programs in turn, which takes minutes for a
sync that only a distant test notices.

| Option | Verdict |
|---|---|
| A build for each sync | Not built: 50 builds |
| A table of line numbers and tests | Not built. Any edit above a sync would fail CI |
| **For each file, the tests that have noticed before; then the crate, the layer and the simulation** | 50 syncs in 23 s on a busy machine. A stale list costs time, never a verdict |

A test counts only if it passes with the sync in place.

The six syncs that were thought unguarded had tests by then. The first whole run found three others, which now have tests:

| Sync | Why no test noticed |
|---|---|
| The key folder's, after a start has read its files | Three callers shared one helper, so they counted as one sync. Another of them usually comes first |
| The sealed rows' folder, at a start | No test killed a process between the manifest's rename and its sync |
| After a start removes segments under destroyed keys | In the test, storing a new fence synced the folder too |

**Not covered.** The switch is in the disk in memory. The real disk's calls to the kernel and fjall's journal have tests of their own, but CI does not
take those syncs out. No test is known to notice the sync after fjall's journal is cut at a start, or the early one that only spreads the work.
