# Two nodes with unreadable footers stop a job

**Found by** a model-run test of the core.

**How it showed.** After failed writes on ext4 and a restart, every object read, but a job stood with `too-few-copies`. The nodes turned sick.

**Cause.** The footer that follows a failed append is never synced or checked. The start leaves its segment unread, but indexes its copies, so repair fetches none. A sweep cannot claim the segment, and gives it up only once two rewritten copies exist. So two members wait for each other.

**Fix.** A sweep claims an unread segment too, and rewrites the copies that it knows there. Such a claim neither unlinks the file nor punches holes in it, so what it may hide stays until the survey has passed.

**Cost.** None.

**Tests.** `test_a_job_ends_though_two_nodes_cannot_read_a_footer` and `a_claim_on_an_unread_segment_frees_none_of_its_bytes`.
