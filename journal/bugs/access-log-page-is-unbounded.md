# Access log page is unbounded

**This is open.** A model-run test of large and odd input found it, with `repro/open/stress-access_log_page_takes_gigabytes`.

**How it shows.** Listing the access log of large bulk deletes can add 1 GiB to a key voter's memory.

**The cause, by reading.** `page` ends at 20,000 records or after 3 s, never by bytes, and one record can have 1 MB.

**A proposed fix.** End a page after a few MiB too. Nothing was tried yet.

**The test.** `test_listing_bulk_deletes_takes_little_of_a_key_voters_memory` is expected to fail.
