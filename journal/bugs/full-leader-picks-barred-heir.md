# A full leader chose a barred voter as its heir

Found by a model-run test of the fixes to ranges and quotas. Script: `t6ranges-full_leader_beside_evicted_voter_ends.py`.

**How it showed.** Beside a voter that was being evicted, a nearly full leader kept the lead, filled its disk and ended. It came with [leaving such a voter behind](evicted-node-sees-new-names.md).

**Cause.** The leader took the first voter with room, and waited for it to catch up, which a barred one never does.

**Fix.** A barred voter is no heir. A full leader with no heir refuses new data.

**Cost.** None.

**Test.** `a_full_leader_passes_over_barred_voters_and_refuses_data_if_only_those_are_left` was seen to fail without the fix and to pass with it. The script, which shows the fault in about half of its runs, held in one.
