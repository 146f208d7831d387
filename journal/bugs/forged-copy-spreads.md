# Repair spread a forged copy that claimed the right digest

A model found it by reading the code, and it was a stated limit before a test showed it.

**How it showed.** In the simulation, one member has a record with the true header and other ciphertext. A member that lacks the chunk, and is cut off from the third, took it. A move could then drop the good copy.

**Cause.** A fetched record was opened only if its key was revoked, since that costs [an unwrap for each copy](../suspicions-repair.md).

**Fix.** The source opens every copy and checks its digest before it sends it. That is better than a check by the taker: the source marks its own copy as damaged, so it gets a good one, and no longer lists the forgery to a node that is leaving.
A source that is denied keys cannot do that, so its taker does.

**What passes unopened.** A copy whose key no key node has, or whose key a restored control may have wrong. Nobody can open it for now, and the chunk must keep its three copies until a backup brings the key. A source on an earlier release does not open its copies either.

**Cost.** One key call for each fetch, and one decryption and digest for each copy that is moved. It was not timed.

**The second fix.** One key that no running voter has fails a whole call for keys, and must not stop repair. So such a fetch was passed on unopened, with every tenant's copies. A move could then drop the only good copy.

- After such a failure the source asks for each tenant key by itself, and opens all that it can. It does not while it has no lease, since no key node has one then.
- Its reply names the copies that it could not open. Source and taker both note them, and open them once the key is given (`repair/unopened.rs`). A forgery is then marked as damaged.
- A member with such a note takes no former member's offer for that group. The two are a majority, so the former member keeps its copies. The fill itself ends, and the group opens again.

| Option that was not built | Against it |
|---|---|
| Pass nothing on unopened | One key on a voter that is down would keep every group that has it short of a copy |
| Take unopened copies only from the member that leaves | Groups also move off members that are down, which come back and hand over |
| Have the members open a whole group before each hand-over | It needs no notes, and so would outlast a restart. But every move would read its group twice |
| Hold back for a lost key too | Drains would wait until a backup brings the key, which may be never |

It costs nothing while keys are given. A fetch with a missing key among others takes 16 s instead of 8. A drain, and an evicted node's erasure, wait while the only voter that has a key is down.

**The third fix.** The notes were only in memory, so after a restart a member took an offer though it had an unopened copy. The file `segments/unopened` now names those groups, and a start notes all their copies again. That costs one small write for each group while a key is missing, and a reading of those groups after a restart. A taker that cannot write the file takes no such copy. To list each chunk would have rewritten a growing file for every fetch.

**The fourth fix.** A forgery with another digest that names an open write held up its group's moves, since the range cannot tell it from a chunk that is about to be committed. A move now ends in doubt beside it, and the write confirms its own chunks by their digests. If the former member has the forgery, its drain still waits until that write ends, and `status` says so.

**Left.** A copy whose key is lost or in doubt gets no note. A source that cannot write the file keeps its note only in memory.

**Tests.** `repair_does_not_spread_a_forged_copy_that_claims_the_right_digest` and `a_forged_copy_with_the_right_digest_is_neither_given_nor_taken`. For the second fix, `a_key_that_no_key_node_gives_keeps_only_its_own_copies_from_being_opened` and `a_move_drops_no_good_copy_for_one_that_was_passed_on_unopened`. Each failed with its part of the fix switched off. `a_move_drops_no_good_copy_for_an_unopened_one_though_the_members_restart` and `a_forged_copy_that_names_an_open_write_holds_up_no_move` were expected to fail until the last two fixes.
