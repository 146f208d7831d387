# Answers to listings escaped the memory limit

External script: `clients-listing_answers_escape_memory_limit`. Found by a model-run test of the S3 clients.

**How it showed.** 300 slow readers made a node grow by 1.6 GiB.

**Cause.** A listing gave its share back before its XML was built.

**Fix.** An XML answer of over 16 KiB holds a share of its own size until it is sent. A read that finds no room gets `SlowDown`. The answer to `DeleteObjects` goes out regardless, under at least its request's share.

**Cost.** Long listings can be refused while a tenant's buffers are full.

**Test.** `test_listings_that_are_not_read_count_as_buffers`. It fails without the fix and passes with it, and the script holds.
