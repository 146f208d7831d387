# An order applied twice during an upgrade from format 1

Found by the fault run, with `--upgrade` from 021fbf0, seed 674718 and `--rate 600`. It has no script.

**How it showed.** `BadEvidence`: one `reprotect --again` for version 6 also revoked and destroyed version 7, so the newest certificate was not the one for 6.
The last key node of the new release was stopped while the order waited for its fence, and the command repeated it on an old one.

**Cause.** An order's id is a hash of its `Idempotency-Key`. Since format 2 the hash also covers the body. So key nodes of the two releases gave one request two ids.
Sending one request by hand to a key node of each release made two versions.

**Fix.** While the cluster has format 1, every key node gives the id that 0.1.0 gives. The same two requests now make one version.

**Cost.** Until the format rises, a key that comes again with another body may be taken for a repeat, as in 0.1.0.

**Left.** A request that is first sent in format 1 and repeated after the format has risen still gets two ids. The command line repeats a request only
when its key node fails it, so that needs a further fault in the seconds after the last node's upgrade.

**Tests.** `an_order_gets_the_id_that_the_oldest_release_in_the_cluster_gives_it` fails without the fix and passes with it. The seed passed once with the fix; its timing differs from run to run.
