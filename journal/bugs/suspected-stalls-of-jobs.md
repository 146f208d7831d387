# Three suspected stalls that do not happen

A model suspected each from the code or from one run.

**A thread of the idle class could hold a lock of the allocator.** No thread is in that class any more: [the scheduler](../one-scheduler.md) dropped `SCHED_IDLE`. Background threads run at nice 10, where the kernel still gives each a share of every period. `ps -L -o cls` shows only `TS` for running nodes.

**A fill whose target's disk hangs could keep its group closed for an hour.** The target turns sick, and control gives the move up. See [the suspicions about repair](../suspicions-repair.md).

**A job once stood for 60 s at `too-few-copies` on slow disks.** Both causes that were found are mended, and `a_job_ends_on_slow_disks_though_chunks_lack_their_second_copy` ends under each seed that was tried. The first run was never explained.
