# No inodes stopped ranges

A model-run test of the core found it, with `core-no_inodes_and_a_split_stop_reads`.

**How it showed.** Storage nodes whose volumes had no free inode restarted without end once a range split. Reads then stopped.

**Cause.** The sync that ends a split makes files, and its failure is fatal. The reserve held bytes, but no inodes.

**Fix.** Each ballast also holds 32 empty files with no name (`O_TMPFILE`). Whatever makes a file or a folder on a volume with no free inode closes one of them, and tries again. The ballast takes freed inodes back four times a second, or each second under the store.
New data counts the free inodes itself, so it takes none of those. If even those are gone, [the split's child waits](sync-for-split-or-erasure-ends-full-node.md).

**Later.** The files [got names](no-inodes-stop-revocation.md), so that they outlast a restart. That also ended the cost in open files, and the need for `O_TMPFILE`.

**Cost.** 32 open files for each volume, and one more `statvfs` for each append of new data.

**Limits.** A program that takes each inode as it comes free can drain the reserve, or take it during a restart. A file system without `O_TMPFILE` has none, nor has a storage node's data directory if its catalog and segments are both mounted elsewhere.

**Test.** `test_a_split_on_a_volume_without_inodes_does_not_restart_its_node` was an expected failure, and passes unchanged.
