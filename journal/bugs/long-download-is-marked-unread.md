# Long download is marked unread

**This is open.** A model-run test of keys and evidence found it, with `repro/open/keys-long_download_is_marked_unread`.

**How it shows.** A download that began before the revocation is `read: false`, though it ran on after it. The log has only the time at which a request began. Give a `--leaked-at` that is earlier by your longest download.

**The cause, by reading.** `Front::handle` drops the log's entry as the answer begins, so a record has only that time.

**A proposed fix.** Record the end of a long body too, and count running downloads at a flush. Nothing was tried yet.

**The test.** `test_a_download_that_outlasts_the_revocation_counts_as_read` is expected to fail.
