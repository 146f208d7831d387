# A node with several disks could panic as it stopped

The [fault run](../fault-run-results.md) met it once, with `--disks 3` and seed 488178: "RefCell already borrowed", during a clean stop. No other check failed.

**Cause.** `Host::spawn` gave a call to disk 0's runtime after that had closed. `tokio::spawn` dropped the call at once, and with it the last `RealDisk`, whose own runtime cannot be dropped there.

**Fix.** It spawns through a `Handle`, which holds no borrow of the thread's context.

**Test.** `a_call_that_reaches_a_stopped_disk_may_drop_the_last_of_its_threads` showed the same panic before the change. Its first version passed without the fix, because Tokio catches the panic. It now checks that the drop ran to its end.
