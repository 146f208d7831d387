# Where a job's time goes

**Question.** Before any more work on speed: on 150 machines, how far is a first job from what the disks allow, and is the rest lost to busy machines, to the slowest ones, or to waiting? One machine cannot say, since its nodes share one disk and have no hosts of their own.
