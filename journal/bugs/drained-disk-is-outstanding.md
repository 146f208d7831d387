# Drained disk is outstanding

**This is open.** A model-run test of storage found it, with `repro/open/store-certificate_lists_drained_disk`.

**How it shows.** A disk that was drained and then replaced is listed as outstanding.

**The cause, by reading.** `change_disk` files the displaced disk under `former_disks`, even if it left empty.

**A proposed fix.** Note that it was erased, and leave it out. Nothing was tried yet.

**The test.** `test_a_disk_that_was_drained_and_replaced_is_not_outstanding` is expected to fail.
