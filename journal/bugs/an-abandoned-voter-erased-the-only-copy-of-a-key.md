# An abandoned voter erased the only copy of a key, or kept it where nobody could get it

Scripts: `c4_key_version_reused` and `f2_only_keys_folder_old`.

**How it showed.** An independent test took key-3 down, copied key-2's disk, and re-protected a tenant. After a power cut key-2 came back on the copy, and key-1 was abandoned.

- Control had forgotten the new key. When key-1 returned, it erased the only file of it, and none of the tenant's 20 objects could ever be read.
- With only key-2's `keys/` put back, control knew the key. Then key-1 kept its file, but no voter could fetch from a node that was evicted, so the objects stayed unreadable.

**Cause.** A key node that had left erased everything once the voters held the keys that *control* knew. It never compared its own files with theirs, and had no way to give them one.

**Fix.** Before it erases, the node offers the names of its key files to the voters (`keys/src/handover.rs`).

| A voter's answer | The node |
|---|---|
| It has a file, or knows that the version is destroyed | May erase, once control agrees too |
| It lacks the key, and control has that fingerprint | Hands the key over, and offers again |
| Control does not know the key | Keeps every file and its root key, logs the key's name, and offers again |

Control learns of a forgotten key from the storage nodes, which moves it from the last row to the second.

**Options.**

- The voters could fetch from former nodes. That mends the second case alone, since they cannot ask for a key that they do not know.
- The voters could take every key that is offered. Then an evicted node, which may be in an attacker's hands, could fill their disks or plant a rival for a version in doubt. A key with a fingerprint that control has needs no trust.
- Any file could hold up the erasure. But an order that failed leaves a file too, and a drained node would then keep every key for good. So only the keys of the node's own saved roster count.
- The eviction could wait for the abandoned voter's keys. That voter is usually dead, and the eviction costs nothing once it can hand keys over afterwards.

**Left.** A node that cannot open its files, as without its root key, keeps them but hands none over. Nothing could, since only that root key opens them. Only the node's log says that it keeps a key which control does not know.

**Tests.** `a_voter_that_has_left_keeps_a_forgotten_key_until_it_can_hand_it_over`, on real processes. The voter returns while every storage node is down, so nothing else knows the key.
`a_voter_that_has_left_hands_over_a_key_that_the_others_have_lost` has the second case. Both failed on a binary from before this fix and
[control's](control-goes-back-after-abandon.md): the first never saw the keys kept, and the second never saw them handed over and erased.

## A key that the roster lacks

A key that was committed just before a power cut may have a file and no place in the saved roster. The voter took it for a failed order's, and erased it.

**Fix.** The leaver asks control whether it has had a gap in its terms, or a restore, since that node last renewed. If so, every file that no voter has holds up the erasure. A drained node never meets that, so its failed orders' files still go.

**Cost.** If such a file does come from a failed order, the node keeps its keys until that version is destroyed, and its log says so. Its disk stays outstanding until then, or until it is erased by hand.

**Test.** `test_an_abandoned_voter_keeps_a_key_that_its_roster_lacks` was expected to fail, and passes. It puts back the roster from before the rotation in place of timing a power cut.
