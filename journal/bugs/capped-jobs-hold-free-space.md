# Capped jobs held the free space that another job needed

Found by a model-run test of the fixes to jobs and placement.

**How it showed.** On full disks, eight jobs ran under `sweep limit 10kB`. A job with no cap stood, and advised adding disks. Lifting the caps, or pausing those jobs, let it end in seconds. On disks that were nearly full, 16 capped jobs also had PUTs refused.

**Cause.** A run allocated its whole output, from the headroom if need be, before it waited for its cap. The [lane for capped jobs](limit-stalls-other-jobs.md) has 16 turns, and the headroom holds four outputs.

**Fix.** A capped run holds an output through its waits only if eight segments stay free above the headroom. Otherwise it waits first, for a second's worth, and then takes the room for that [part](interrupted-sweep-on-full-disk.md) and writes it at once.

**An option that lost.** With one capped run at a time in the headroom, a cap of 10 kB/s would stop every other capped job for hours.

**Cost.** On a nearly full disk a capped job writes in bursts of 1 to 8 MiB, and leaves small segments for compaction to merge.

**Test.** `jobs_under_a_limit_hold_no_space_that_clients_or_other_jobs_need`.
The test failed with the fix switched off, and passes with it.
