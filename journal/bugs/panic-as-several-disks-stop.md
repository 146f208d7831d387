# A node with several disks can panic as it stops

**Open.** The [fault run](../fault-run-results.md) met it once, with `--disks 3` and seed 488178: "RefCell already borrowed", during a clean stop. No other check failed.

**Cause, from the backtrace.** `Host::spawn` gave a call to disk 0's runtime after that had closed. `tokio::spawn` dropped the call at once, and with it the last `RealDisk`, whose own runtime cannot be dropped there.

**Proposed fix,** untried: spawn through a `Handle`, which holds no borrow of the thread's context. There is no test yet.
