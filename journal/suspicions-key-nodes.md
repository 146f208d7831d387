# Suspicions about key nodes and restores

Each came from reading the code, or from one run.

| Suspicion | Finding |
|---|---|
| After a restore, a job names readable objects as lost | Real. Fixed [where disks have a view](bugs/restore-takes-old-nodes-and-groups.md), and [where they have none](bugs/restore-before-format-4.md) |
| An offline backup applies uncommitted entries | Real, and [fixed](bugs/offline-backup-outranks-later-orders.md) for what they hid. It needs an order that reaches the leader just as that is cut off: a cut alone did not show it. Such an order still takes effect after the restore, as any may that got no answer. A rotation that is cut between storing its key and its commit, while the other voters give that number to another key, was real too, and is [fixed](bugs/offline-backup-has-other-key.md) |
| A sealing key is taken from one key node, unchecked | Not shown. The node derives it from a key that it finds by fingerprint. A key's file opens only under its own name, and a key from a peer is checked against the name. On real processes, the first voter's credential key and a tenant's key had their files swapped: over two restarts every object was read, and no disk was given up. A wrong answer takes a key node that lies, or whose memory is damaged |
| A key node's eviction waits for no fence | Real, and [fixed](bugs/key-node-eviction-without-fence.md) |
| A delivery puts a removed token back | Real, and [fixed](bugs/delivery-revives-removed-token.md) |
| A key node that was down takes a removed token for `skip-recovery` | A stated limit, not run again. That order is for a node that has no leader to ask, so only its own file can say who may give it |
| An evicted identity fetches its sealing key | A stated limit, not run again. The node cannot start without that key, and must start to hand its copies over and erase its disk |
| A token's identity calls nodes without a start | A node refuses a caller that no view has named: `a_node_that_has_never_joined_is_refused_and_a_former_key_node_gets_no_view`. A token for a node that has joined is that node's identity, which is a stated limit. No command makes such calls, so that was not tried |
| `pki new-ca`, cut between its files, keeps the old CA | Real, and [fixed](bugs/ca-not-replaced.md) |
| Key nodes keep object names in the clear | A stated limit, not run again: where ranges begin, objects that block a job, and those in the audit |
| Repair spreads a forged copy with the right digest | A stated limit, not run again. Repair opens no copy, and the gateway serves none that fails the catalog's digest: `a_copy_forged_with_the_leaked_key_is_never_served_and_is_replaced` |
| After `reprotect --all`, nothing names the access keys that a leaked credential key yields | The command now says that these are all made until then, and to replace each that `access-key list` shows |
| A voter's `/readyz` while it waits for its vote has no test | `status_needs_no_leader_and_names_the_way_out` now asks a restarted voter that waits for another. `a_voter_with_a_lease_is_ready_only_once_it_can_vote` covers one that has its lease before its vote |
| An offline backup with uncommitted orders outranks one that is really newer | Real, and [fixed](bugs/cut-off-backup-outranks-newer.md) from format 4 |
| A restore uses the credential key's number again | Real, and left so: keys are found by fingerprint, and skipping the number would have voters erase the other key as destroyed. On real processes, with both keys on one voter, old and new secrets work without any one voter, and only that voter may update the newer folder: `test_two_credential_keys_under_one_number_cost_no_secret`. One case did harm, and is [fixed](bugs/doubtful-credential-key-stays.md) |
| Two controls are founded if a voter with an older backup has no address for the one with the newest | Real, and [fixed](bugs/two-controls-founded.md) |
