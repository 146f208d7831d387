# A node with a hung disk stayed up, and others waited for it

Found by an independent test of the [two leases](../two-leases.md).

**How it showed.** After `evict_after`, a job waited for the node's whole rebuild, though deputies had the tenant's share. And `access-log` took 10 s longer for each batch of segments that the node held.

**Cause.** Only a disk that is down can be excused, and the gateway renewed until the eviction had ended, unless an operator had ordered it. The listing read from the holder with the lowest id, which lists its segments from memory.

**Fix.** The gateway stops renewing once any eviction of its disk has begun. Of equally long copies, a listing reads a sick holder's last.

**Cost.** Such a gateway stops serving as its eviction begins, and not as it ends. It has been unready for `evict_after` by then.

**Tests.** `a_job_ends_without_a_hung_disk_once_its_eviction_has_begun` and `test_a_listing_of_the_access_log_does_not_wait_for_a_holder_whose_disk_hangs`. Each fails without its fix.

**Later: the only copy.** A listing still waited 10 s for each segment of which the hung disk had the only copy, or the longest. Its cursor now remembers the holders that have let a read time out, and passes over them while they are sick. Such segments come from a shorter copy, or are gaps, as they were after the wait. Passing over every sick holder at once would have made gaps of what a limping one can still read. `test_a_listing_of_the_access_log_waits_once_for_a_hung_disk_with_the_only_copies` fails without this.
