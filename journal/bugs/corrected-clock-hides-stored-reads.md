# Stored records went unlisted once a fast clock was corrected

Script: `repro/open/history-corrected_clock_hides_stored_reads`.

**Found by** a model-run check of a recorded load.

**How it showed.** Three downloads were listed before a node's restart. After it they were not, no gap was named, and `read` was false.

**Cause.** A listing ended at the latest date that a running gateway had reached, and took segments in order of date.

**Fix.** A listing ends at each gateway's start and segment number. From format 6, holders list segments in that order too. A segment follows another only if it has the next number.

**Cost.** The pages of a long listing go node by node, and no longer roughly by date. Each is still sorted. A cursor does not pass between key nodes of different releases.

**Test.** `test_a_read_stays_listed_once_a_fast_clock_is_corrected`, for one clock and for all. Both fail on b3f03b15.
