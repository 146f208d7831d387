# A download was cut just after control came back

Found by a model-run test of the S3 clients.

**How it showed.** After an outage of 25 to 60 s the download broke off, though the manual allows a minute. It is what [an earlier fix](download-cut-by-lease-gap.md) left.

**Cause.** Chunks that were being read ahead gave up during the outage, and their stored errors ended the body later.

**Fix.** After a failure in mid-body the download waits for the lease, and reads from that chunk once more.

**Cost.** A chunk that cannot be read is tried twice before the connection is cut.

**Test.** `test_a_download_waits_out_a_gap_in_the_lease`, with a gap of 30 s. It fails without the fix and passes with it, and the case that showed the bug holds on real processes.
