# Suspicions that model-run tests left

Those that were real have their files in `bugs/`. These were not, by reading.

| Suspicion | What rules it out |
|---|---|
| A resent commit whose access key is revoked gets 403, though it applied | The gateway answers every refusal of a warrant with 503. Only [its text](bugs/applied-write-said-to-have-lost-its-right.md) was wrong. A client's own retry is a new request, and is rightly refused |
| A damaged replica is not replaced while another voter is left behind for its eviction | It waits for that voter's successor, and is replaced then: `a_damaged_replica_is_replaced_once_a_barred_voter_has_its_successor`. It votes meanwhile, and its node is not settled. To remove it sooner would leave a range that must send the barred voter every name |
| A stuck survey stops all merges | It does, on purpose: a survey would have to read both ranges again. No range freezes for that, so it only leaves small ranges apart for longer |
| A job stands on a node whose ballast another program has taken | It must, once no byte is free: a rewrite writes its output before it frees its input. `room_for_part` makes do with half of whatever is free. The three runs were not repeated |

Two behaviours had no test. They now have `a_voter_with_a_lease_is_ready_only_once_it_can_vote` and `no_object_is_given_up_while_copies_are_handed_over_after_a_restore`. Each was seen to fail with its check switched off.

## A chunk is called `no-good-copy` once its group has left a node that is down

This is so, and was left. The verdict asks only the group's present witnesses, and the blocker means that no node that is up has a copy. Its advice begins with starting any node that is down.
Nothing is lost by it: `rule_3_a_chunk_comes_back_with_a_former_member_that_alone_has_a_good_copy` shows that the key stays, and that the chunk is handed over when that node starts.
A node's view does not say who was once a member. To withhold the verdict while any node is down would call the holders of a chunk that is really lost sick, for a fault elsewhere.

## A mount over `keys/` on every key node, and a restart, gives `key-lost`

This is so, and is the right answer: no node can read the key then. A running node writes its keys again at its next check of the files, once a minute, and a restart before that empties its memory.
Nothing is erased. `no_key_is_lost_when_every_voter_misses_its_folder_of_keys` swaps the folders under the running voters, restarts them, sees `key-lost`, and reads everything once the folders are back.

## A voter whose audit chain is cut, and which no peer has, stays unsettled

This is so until it restarts, and was left. Its memory is then the only sign that those entries existed, so it does not give them up by itself, and `audit verify` names the damage.
`a_cut_of_entries_that_no_peer_has_keeps_a_voter_behind_until_it_restarts` shows both, and the manual now names that step.

## A certificate dates a recalled revocation from the restore

This is so, by reading, and was left. Storage nodes remember that a version was revoked, but not when or by whom, and the audit of it is gone. So the certificate gives the time at which the restored control revoked it,
and names `cluster` as the one who did. The key was surely revoked by then. [The manual](../docs/disasters.md#what-comes-back) now says so.

## A node that runs through a restore, and that the backup has as evicted, erases later groups

It erases only by a view in which it is evicted. A storage node now [gets no view](bugs/running-node-undoes-recall.md) of a restored control until it has started again, and none starts while control gathers.
By then control has the newest view. If that still has the node as evicted and its disk has copies, `recall_from` begins its departure afresh, so they are surveyed first. This is by reading, and was not run.

## `backup create` makes a new backup key when that key's medium is not mounted

This is so, for a new folder and if the key's directory exists, as a bare mount point does. The manual's way to a new backup key is the same command, so nothing tells the two apart.
The backup is sound, and opens with the file that was made. The command said nothing of it, and now names that file: `a_backup_says_when_it_makes_its_key`.

## Not tried yet

Each is from reading the code, or from one run.

- Deleting a thousand objects on nearly full disks of 100 MiB once freed nothing within 8 s. Five later tries on processes, with a `delete_grace` of 1 s, did not show it. They filled the disks with objects of 8, 25 or 70 kB, and deleted the first thousand, every third or every seventh. Each node had freed those bytes within 4 s.
