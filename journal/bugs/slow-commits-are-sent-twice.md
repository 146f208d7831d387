# A slow commit is sent twice

**Found by** a model-run test of the limits.

**How it showed.** On 25 nodes whose catalog took 260 ms to sync, the leader took 1.4 to 1.7 commits for each write. On 24, which use no relays, it took about one.

**Cause.** `Client::deliver` drops a direct call after 250 ms, while the leader still works on it, and sends the batch again through a relay. No budget pays for that, or for the relay's pings.

**Proposed fix.** Keep the direct call open, and send the same batch to a relay only as a paid hedge.

**Test.** None. It needs 25 storage nodes, which do not start reliably on the cores that a test shares.
