# An order for many tiny tenants all but stopped a rebuild

**How it showed.** 1,500 tenants of 18 KB had jobs beside a dead node, on six disks whose unlinks took 20 ms. In 30 s the moves took 10 MB of turns, and at the end one or two copies a second on each disk.

**Cause.** Moves earn their turns by the bytes of the work that goes first. Such jobs are nearly all syncs and unlinks, so one of them was always ahead, and they earned moves almost nothing.

**Fix.** A small job's output of less than 1 MiB holds no move back. Its class still has twice their weight, and a small order still has its head start. The moves then took 58 MB in 29 s, and the jobs about 40 s instead of 34, on an unoptimised build.
