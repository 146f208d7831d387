# On XFS a node was full with half its space in files

Script: `assume-xfs_is_full_at_half`.

**How it showed.** "The storage is full" came with 136 of 311 MiB in files, which held 285 MiB of blocks. The space returned after ten minutes.

**Cause.** XFS answers a cached write that extends a file by taking about as much space again beyond its end. The footer is such a write.
XFS gives that space back when it runs out, but the node refuses new data before then.

**Fix.** `append_footer` truncates the file to its own size. That covers a seal, a start and the punching of holes. The node is now full with 290 of 311 MiB in files, which hold 291 MiB.
An open segment may still hold such space, until its next footer.

**Test.** `MemoryDisk::preallocate` imitates XFS. `sealed_segments_keep_none_of_the_space_that_the_file_system_took_in_advance` failed without the truncation.
