# Can the fault run's checks fail?

**Problem.** A check that has only ever passed may be blind. Reads at followers and `EvictionUndone` had never reported anything, and
nothing checked the deletion of buckets, access keys, scheduled destruction or the erasure of key files under faults.

**Method.** One build of 12d64c1 had thirteen defects, each behind a switch. Each round ran for 20 to 60 s. Defects that lead to different
findings shared a round.

| Defect | Faults | Findings |
|---|---|---|
| A follower reads its rows without asking anyone | `partition`, `one-way`, `freeze` | 309 `NotLinearizable`, 4 `WrongAnswer` |
| It asks, but reads even if that fails | The same | 48 `NotLinearizable`, 1 `WrongAnswer` |
| It gets the leader's index, but does not wait until it has applied it | The same | 160 `NotLinearizable`, 1 `WrongAnswer` |
| It takes the leader's word, and asks no quorum | The same | **None** |
| The same | `stale-pair` | 62 `NotLinearizable` |
| A gateway serves the chunk that it guessed, whatever the catalog says | `partition`, `one-way`, `freeze` | 89 `WrongAnswer` |
| A gateway in a chunk's group asks only its own node | `--single` | 1 `Disruption` |
| An evicted node rejoins once it has erased its disk | `evict`, `partition` | 1 `EvictionUndone`, of 1 node that ran while evicted |
| A closed range takes writes while its bucket is being deleted | The same | 241 `BucketRace` |
| `access-key revoke` does not wait for the nodes | The same | 7 `AccessAllowed` |
| A cancellation is ignored | The same | 6 `DestroyedTooEarly`, of 6 |
| Key files are not erased | The same | 19 `KeyKept` |
| Only a bucket's first range must be empty | `partition` | 19 `BucketRace` |
| A schedule's time is ignored | The same | 4 `DestroyedTooEarly` |

**The blind spot.** A follower that trusts its leader is wrong only if both have missed an election. Every fault hit one node, so the
follower always knew of the new term. `stale-pair` freezes two nodes for less than a lease, and wakes them cut off from the rest.

**Wrong guess.** The spells in which a gateway gets only reads were meant to be what exposes a follower's reads. Without them the second
defect gave 137 `NotLinearizable` and the third 25, one round each. They stay, since with them the third was found six times as often.

**Asking a node that is cut off.** A read with a revoked access key fails there whether or not the node accepts the key. So the check
asks for a feature that Keyfall lacks: a gateway answers `NotImplemented` by itself, and only to a caller whom it has accepted.

**A short `evict_after` could hide a node that hangs,** which used to block every job. So a round also fails if a node with no fault
stops being a member.

**Found on the way.** With `evict_after` at 20 s, one silent node stayed for about a minute while control changed its leader five times:
each leader counts silence from its own start. That errs towards keeping a node, and is now a stated limit.

`replace` found a broken promise (seed 328748 on 8d6c49e). A key node that was evicted after a destruction and before its certificate was in none of
the certificate's lists, though its disk had the key. The evicted were listed at the first moment, and the unconfirmed at the second. Fixed in 8247327.
