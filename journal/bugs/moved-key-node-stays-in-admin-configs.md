# A key node's earlier address stayed in admin configs

A model-run test of the operator's tools found it. It has no script in `repro/`.

**How it showed.** After `node move` and `node evict`, the folder's `admin-NAME.toml` still began with the node's first address.

**The cause.** A move rewrote only `admin.toml`, and an eviction drops only present addresses.

**The fix.** Adding or moving a key node rewrites every admin config in the folder.

**The cost.** None.

**The test.** `test_no_admin_config_in_the_folder_keeps_a_key_nodes_earlier_address`.
