# `aws s3 sync --exact-timestamps` fetched everything again

External script: `leads-sync_exact_timestamps_downloads_again`. Found by a model-run test of suspected bugs.

**How it showed.** No unchanged file was ever skipped.

**Cause.** Listings had milliseconds, and `Last-Modified` has none.

**Fix.** Listings, copies and parts give whole seconds.

**Cost.** The fixtures of old formats recorded milliseconds, and their test now compares whole seconds.

**Test.** `test_listings_give_the_date_that_a_read_gives`. It fails without the fix and passes with it, and the script holds.
