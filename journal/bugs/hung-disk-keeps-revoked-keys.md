# A hung disk kept revoked data keys in memory

Script: `repro/open/store-hung_disk_keeps_revoked_data_keys`. Found by a model-run test of the store.

**How it showed.** Syncs hung on one disk of a node that went on serving. After the certificate, the node's memory had every data key of that disk's copies under the destroyed version.

**Cause.** One loop stored each view and told the keepers of keys. It hung in a sync, so no later view reached them. The store also wiped its keys on the disk's own threads.

**Fix.** A second loop follows the view, calls `forget_keys`, and touches no disk. A node acknowledges a revision once both loops have reached it. Four more holders of keys waited in the same way:

- A write kept its data key until its sync. The key now waits in the store's cache, where a revocation finds it.
- A sweep's run kept its keys through a hang or a low limit. It now ends when its new keys are revoked or the node is denied keys, and its queued jobs hold none.
- Copies that are sealed again for a peer had their keys in a queued job too. That wait now ends at the eviction.
- A key node dropped a destroyed key only in the task that erases files. It now does so as it learns of the destruction.

**Cost.** Wiping runs on the node's ordinary threads, and yields after each MiB. A write takes the cache's lock twice more.

**Tests.** `a_node_whose_disk_hangs_wipes_the_data_keys_of_a_revoked_version` and `a_run_that_waits_for_its_limit_ends_once_its_new_keys_are_revoked` failed before the change. `a_write_that_hangs_gives_up_its_data_key_at_a_revocation` covers the write. `a_destroyed_key_leaves_memory_though_the_disk_hangs` and `resealing_for_a_peer_ends_at_an_eviction_though_the_disk_hangs` fail without their parts.
