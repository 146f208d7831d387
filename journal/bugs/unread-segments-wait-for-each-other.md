# Two nodes with unreadable footers stop a job

**Found by** a model-run test of the core.

**How it showed.** After failed writes on ext4 and a restart, every object read, but a job stood with `too-few-copies`. The nodes turned sick.

**Cause.** The footer that follows a failed append is never synced or checked. The start leaves its segment unread, but indexes its copies, so repair fetches none. A sweep cannot claim the segment, and gives it up only once two rewritten copies exist. So two members wait for each other.

**Proposed fix.** Let a sweep rewrite the copies that it can read in an unread segment. Or have repair fetch them.

**Test.** `test_a_job_ends_though_two_nodes_cannot_read_a_footer` is expected to fail.
