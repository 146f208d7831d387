# A page of the access log could take a gigabyte

Script: `repro/open/stress-access_log_page_takes_gigabytes`.

**Found by** a model-run test of large and odd input.

**How it showed.** Listing 500 bulk deletes of 1 MB each raised a key voter's peak memory by about 1 GiB.

**Cause.** A page ended at 20,000 records or after 3 s, never by bytes. Segments with few records were read 16 at once, and pages that waited for slow readers were not counted.

**Fix.** A page also ends with the segment that takes it past 4 MiB. Segments that are read together share a budget, and a holder refuses to send more than its share, so a larger one is read alone.
The JSON is written off the runtime, within the page's turn. Unsent pages may take 256 MiB in all, and a further one gets 503.

**Rejected.** Choosing how many to read by the last segment's size alone fails where a small one comes before 16 large ones. A cursor within a segment would need offsets that stay put while an open segment grows.

**Measured.** With a development build, the script's listing raised the peak by 71 MiB. With ten times as many deletes, and each voter's data limited to 256 MiB above what it had, it rose by 97 MiB, and all 5,006 records were listed in 157 s. Each is one run on a busy machine.

**Test.** `test_listing_bulk_deletes_takes_little_of_a_key_voters_memory` and `a_holder_sends_no_more_than_was_asked_for`.
