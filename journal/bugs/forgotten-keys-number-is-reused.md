# A forgotten key's number is used again

**Open.** A model found it by reading the code, and it was a stated limit before a test showed it.

**How it shows.** Two voters and two storage nodes know of version 2. One voter is abandoned, the other's disk goes back, and both storage nodes start on empty disks. The next rotation makes another version 2.

**Cause.** Nothing that control can reach knows of the first. The disks that answer are the same as if there had been no rotation, so only a number that jumps after every such gap could avoid it.

**Why numbers do not jump.** Following that through the code showed a worse loss. Every version below the active one that is not live counts as destroyed (`Tenant::key_state`).
The skipped numbers would too, so the returning voter would erase the forgotten key (`Roster::is_dead`), and a returning disk its copies. Keeping them live under unknown fingerprints, as a restore does, would show each as a lost key of every tenant, and no bound says how many to skip.

**What is at stake.** A node takes a copy only under a key that its view names, and stores that view at once. So, but for a power cut in that moment, the copies under the forgotten key are on disks that were abandoned or emptied, and the order has accepted their loss.
What the reuse costs is that their return does not bring the objects back. The abandoned voter keeps its key until that number is destroyed, and its log names it.

**Test.** `test_a_forgotten_keys_number_is_not_used_again` is expected to fail.
