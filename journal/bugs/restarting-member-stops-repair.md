# A member that kept restarting stopped its groups' repair

**Found by** a model-run test of the promises.

**How it showed.** A node had missed 200 writes. While another member restarted every few seconds, it had none of them after 90 s, and `status` was clean.

**Cause.** Each start raises the epoch of the member's groups. That ended the wait for the next comparison, and the next wait began from nothing.

**Fix.** A group's task keeps the time of its next comparison, and a change can only bring that forward. It costs nothing. Repair's other timers do not wait for views.

**Test.** `comparisons_keep_their_time_while_a_member_keeps_restarting`.
