# No key could be revoked after a restore and a rebuild of ranges

External script: `operator-restore_then_rebuild_blocks_revocation`.

**Found by** a model-run test of the operator's procedures.

**How it showed.** With the key nodes and two storage disks lost, the operator followed `status` to `node rebuild-ranges`. Every revocation was then refused,
with the advice to start nodes that were running.

**Cause.** A node on an empty disk counted as unheard until `node resume`. The rebuild gave the disks up in another way, after which `resume` no longer applied.

**Fix.** Control keeps one list of the disks that it waits for. Both commands take a node off it, and so does the disk's return.
Every command that is refused as not safe yet now names its blockers, and exits 3.

**Cost.** While a disk is on that list, clients get 503.

**Tests.** `empty_directories_hold_clients_and_orders_back_until_their_disks_return_or_are_given_up` and
`a_node_on_an_empty_directory_holds_clients_back_until_its_disk_is_given_up`.
Seen to fail with the fix switched off, and to pass with it. The script holds.
