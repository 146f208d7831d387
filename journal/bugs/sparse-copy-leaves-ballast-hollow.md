# A ballast that was copied sparsely held no space

Script: `t6disks-sparse_copy_leaves_ballast_hollow.py`. Found by a model-run test of disks.

**How it showed.** Data directories were moved with `cp --sparse=always`, and another program then filled the new disks. Key nodes ended, and so did storage nodes on a file system without `fallocate`.

**Cause.** Both took the file's size for the space that it held.

**Fix.** Each process empties the file before it first allocates it. A storage node does so only when it has room for a whole new one, so a start on a nearly full disk keeps what it has.

**What failed on the way.** A key node first did so before it knew whose disk it had, and the simulation's seed 8000173 caught it changing another cluster's file. It now does so once it has joined. The test of `keyfall-audit` was seen to fail with the old order.

**Cost.** Without `fallocate`, a start writes up to 96 MiB of zeroes.

**Tests.** `a_start_makes_a_hollow_ballast_afresh`, in both `keyfall-audit` and `keyfall-store`, fails without the fix and passes with it. The script holds. For the tests, the disk in memory now forgets the holes that a truncation cuts off.
