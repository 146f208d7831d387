# Capped jobs hold the free space that another job needs

Found by a model-run test of the fixes to jobs and placement.

**How it shows.** On full disks, eight jobs ran under `sweep limit 10kB`. A job with no cap stood, and advised adding disks. Lifting the caps, or pausing those jobs, let it end in seconds. On disks that were nearly full, 16 capped jobs also had PUTs refused.

**Cause.** A run allocates its whole output, from the headroom if need be, before it waits for its cap (`custodian/src/rewriter.rs`). The [lane for capped jobs](limit-stalls-other-jobs.md) has 16 turns, and the headroom holds four outputs.

**A likely fix.** Only one capped run at a time may allocate from the headroom.

**Open.** `test_capped_jobs_leave_room_for_one_without_a_cap` in `tests/clients/known_issues` is expected to fail.
