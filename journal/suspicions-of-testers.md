# Suspicions that testers left

Those that were real have their files in `bugs/`. These were not, by reading.

| Suspicion | What rules it out |
|---|---|
| A resent commit whose access key is revoked gets 403, though it applied | The gateway answers every refusal of a warrant with 503. Only [its text](bugs/applied-write-said-to-have-lost-its-right.md) was wrong. A client's own retry is a new request, and is rightly refused |
| A stuck survey stops all merges | It does, on purpose: a survey would have to read both ranges again. No range freezes for that, so it only leaves small ranges apart for longer |

Two behaviours had no test. They now have `a_voter_with_a_lease_is_ready_only_once_it_can_vote` and `no_object_is_given_up_while_copies_are_handed_over_after_a_restore`. Each was seen to fail with its check switched off.

## A chunk is called `no-good-copy` once its group has left a node that is down

This is so, and was left. The verdict asks only the group's present witnesses, and the blocker means that no node that is up has a copy. Its advice begins with starting any node that is down.
Nothing is lost by it: `rule_3_a_chunk_comes_back_with_a_former_member_that_alone_has_a_good_copy` shows that the key stays, and that the chunk is handed over when that node starts.
A node's view does not say who was once a member. To withhold the verdict while any node is down would call the holders of a chunk that is really lost sick, for a fault elsewhere.

## Not tried yet

Each is from reading the code, or from one run.

- A damaged replica may not be replaced while another voter is left behind for its eviction, and a merge's offer may show that voter its names.
- A flush that fails may block purges, and a sync for a split or an erasure may end a full node. A job stood three times on a node whose ballast another program had taken.
- Deleting a thousand objects on nearly full disks of 100 MiB once freed nothing within 8 s.
- A mount over `keys/` under every running key node, and a restart within 10 s, once gave `key-lost`.
- A chunk that is only in unread segments blocks a job, and its object is not named.
- A key node that is refused after a restore's confirmation may keep its keys and be on no certificate. A second restore forgets that confirmation.
- After a restore, a certificate gives the restore's time as that of a recalled revocation.
