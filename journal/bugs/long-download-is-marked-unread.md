# A download that outlasted the revocation was `read: false`

Script: `repro/open/keys-long_download_is_marked_unread`.

**Found by** a model-run test of keys and evidence.

**How it showed.** A client began a download of 96 MiB just before `reprotect`, and read nearly all of it afterwards. `exposure` said that nobody had read the object.

**Cause.** A request had one record, dated when its answer began, so a search since the revocation passed over it.

**Fix.** The recorder keeps each running download's record, and from format 6 writes it again at the end, each minute, and when a reader asks for a flush. A further record names the time of the one before it. A search admits only the first of a download's records in its window, so a listing still has each request once, and `read` needs no rule of its own.

**Rejected.** One record at the end would leave a running download out of every listing. A margin before the revocation has no right size.

**A client that pauses.** A download still ended when its last chunk went to the connection, whose buffers can hold megabytes. The connection now keeps it until the socket has no unsent byte, and its flush waits for that, under the rule for slow readers. A connection that ends earlier is reset, since the kernel would go on sending. That costs one `ioctl` for each GET.

Waiting for the acknowledgement instead would give most downloads a second record, since clients delay it by 40 ms. Waiting for the next request would mark whatever a pooled connection last fetched. So bytes in the client's own buffer count as read when they arrive. The expected failure had its whole object there, and `test_a_download_that_waits_in_the_connections_buffers_counts_as_read` now keeps most of it on the node. No further record is made within 10 ms of the last.

**Cost.** Each GET of an object takes the recorder's lock and reads the clocks once more, and its body is boxed once more. One that takes over 10 ms to send has two records. None of this was measured.

**Test.** `test_a_download_that_outlasts_the_revocation_counts_as_read`, `test_a_download_that_still_runs_counts_as_read_and_is_listed_once` and `a_download_is_listed_once_since_any_time_before_its_end`.
