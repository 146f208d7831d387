# A slow commit is sent twice

**Found by** a model-run test of the limits.

**How it showed.** On 25 nodes whose catalog took 260 ms to sync, the leader took 1.4 to 1.7 commits for each write. On 24, which use no relays, it took about one.

**Cause.** `Client::deliver` drops a direct call after 250 ms, while the leader still works on it, and sends the batch again through a relay. No budget pays for that, or for the relay's pings.

**Fix.** After 250 ms the direct call makes no further try, but it waits up to a second more for the replicas that it has asked, unless they are silent. Later requests go to relays as before. A relay is probed like any other peer.

**Cost.** A frozen leader costs the request that met it up to 300 ms more. [The crowd](../slow-spell.md) has the figures.

**Test.** `a_slow_commit_is_sent_once`.
