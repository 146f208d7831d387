# The fault run takes a read of a file for a change

**Found by** the fault run's upgrade from format 7, which failed with `ErasedUnknown`.

**How it showed.** The old release had refused a directory of the new format, as it must. Under strace it opened two files there, both read-only. Yet the directory's digests differed afterwards.

**Cause.** It was the test's. A digest covered a file up to its last hole. ext4 calls allocated space a hole only until it is in the page cache, so an unchanged journal had 3, 14 and 22 MiB in three reads.

**Fix.** A digest leaves out all zeros at a file's end. Any other changed byte still changes it.

**Afterwards** the upgrade from format 7 passed, with 690,766 checked operations.
