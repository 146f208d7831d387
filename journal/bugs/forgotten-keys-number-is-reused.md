# A forgotten key's number is used again

**Open, after an attempt.** A model found it by reading the code, and it was a stated limit before a test showed it.

**How it shows.** Two voters and two storage nodes know of version 2. One voter is abandoned, the other's disk goes back, and both storage nodes start on empty disks. The next rotation makes another version 2.

**Cause.** Nothing that control can reach knows of the first. The disks that answer are the same as if there had been no rotation, so only a number that jumps after every such gap could avoid it.

**Why numbers do not jump.** Following that through the code showed a worse loss. Every version below the active one that is not live counts as destroyed (`Tenant::key_state`).
The skipped numbers would too, so the returning voter would erase the forgotten key (`Roster::is_dead`), and a returning disk its copies. Keeping them live under unknown fingerprints, as a restore does, would show each as a lost key of every tenant, and no bound says how many to skip.

**The attempt.** It was built, and run on real processes. If two storage nodes had been given up or had changed their disks since a gap, a tenant's next key skipped 64 numbers. The view and the key nodes' roster listed those as unknown instead of destroyed, and control was to take one back, as revoked, from a disk that knew it.

| Run, in which the old disks and the abandoned voter return | Next version | The object under the lost key |
|---|---|---|
| Unchanged code, no rotation | | 200 |
| Unchanged code, a rotation first | 2 again | 503, "control does not know the key of this copy" |
| With the jump, a rotation first | 66 | The same 503 |

The expected failure passed, but nothing became readable: control never learned of version 2 from the returning disks. By the code, it reads no disk of a node that has stored a view since the gap, and what a disk knows of keys is merged on the rule that every lower number is destroyed. Both would have to change, with the stores' fences.
The new fields also stopped a key node of a stored cluster in `every_released_format_is_read_back_and_comes_to_be_sealed`. So the jump was not kept. Without it, the two keys were not confused in that run: the copy names its key's fingerprint, and the voter kept the key.

**What is at stake.** A node takes a copy only under a key that its view names, and stores that view at once. So, but for a power cut in that moment, the copies under the forgotten key are on disks that were abandoned or emptied, and the order has accepted their loss.
What the reuse costs is that their return does not bring the objects back. The abandoned voter keeps its key until that number is destroyed, and its log names it.

**Test.** `test_a_forgotten_keys_number_is_not_used_again` is expected to fail.
