# A fetch from a hard disk kept the gaps between its copies in memory

Found by reading [quicker rebuilds](../rebuild-speed.md).

**Cause.** A hard disk reads through gaps of up to 256 KiB, and each record kept the whole buffer until the reply had left. By calculation, a fetch of 1,024 small copies from unsorted segments could hold 256 MiB for 2 MiB, and a source serves many at once. That size was not measured.

**Fix.** Where the gaps outweigh the records, each record is copied out.

**Test.** `copies_that_are_read_across_gaps_keep_no_gap_in_memory`. It fails without the fix.
