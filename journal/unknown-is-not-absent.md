# A failed read is not an answer

**Problem.** Reading the store and repair for bad orders found five ways to lose or refuse a sound copy, each confirmed by a test
(`read_errors.rs`, `bad_disks.rs`). In all of them something unknown passed for an answer: a failed read for damage, damage for a torn
write, an unread segment for "not here", and a withheld copy for a taken one.

**Chosen.**

| Unknown | Now |
|---|---|
| A read fails, or fails its checksum | `Damage::ReadFailed`. The copy does not count, but is read again by each reader and by repair. Only a direct read clears the mark, since the page cache can hide a bad block |
| A key does not open a copy | One place, `Opener::examine`, reads it again and asks with each key node left out in turn. Only then is it `Damage::DoesNotOpen` |
| A block of a bulk read or a scan is refused | `Window` reads block by block, and shows zeroes for the bad ones. A medium error is the drive's word that they are lost, and is treated as flipped bits are. Any other error leaves a start's segment unread |
| Bad ciphertext at the end of a file | Damaged, whether torn or not |
| Two records of a chunk | One routine for a start and a reload. Any error keeps both |
| A source restarts in the middle of a fill | It is asked for its start before and after |
| An offer was taken | The former member drops only what most members then list. For a damaged copy, a witness reads its own first |

| Option | Why not |
|---|---|
| Sync the footers of rewritten segments | It mends one case. The last batch of an open segment has no footer and the same ambiguity |
| Give up an unread segment once all peers have been copied from | After a move in doubt it may hold the last copy of a group that the node no longer belongs to |
| Have takers read every copy before the former member drops it | It reads each group twice more at every move. Two members' lists already bear one flipped bit |

These were weighed by argument.

**The price.** After a power cut, a torn write is a damaged copy until its range condemns it, and a move that meets it is in doubt.
A disk that reports a bad block as a plain I/O error, as virtio does, inside the part of a segment that no footer lists, keeps that segment unread.
That blocks the job until the node is evicted.
