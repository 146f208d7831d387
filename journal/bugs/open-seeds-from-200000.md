# Open: failures among the seeds from 200000

Of 4,284 seeds 18 failed, and these ten are not fixed. Build A is a5c13018. Build C is the commit "Open the access log before the node serves", as it was before its last rebase (5a7acb39).
Build B was a draft of C that opened the log just before `Repair::new`, so its seeds may not replay.

| Seeds | Failure | What is known |
|---|---|---|
| 203768 (C) | P6: the sound node 15 is given up | Not diagnosed |
| 200743, 200781, 200939, 201554, 201702 (A), 202344 (B) | P6: the defect holds up a job | Each has a dead node beside `CutFromSome`. In the three that were read, the job waits for the dead node's eviction, and repair's calls go unanswered. See also `half-working-nodes-hold-jobs.md` |
| 202491, 202647 (B) | The same message | Not traced |
| 202342 (B) | P6: the outage holds up a job | Nodes 11 and 15 die, and 12, 13 and 14 begin to leave while up. Range 3 keeps choosing the dead node 15 as a voter |
