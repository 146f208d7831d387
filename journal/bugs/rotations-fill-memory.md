# Rotations filled the voters' memory

External script: `stress-rotations_fill_key_node_memory`. Found by a model-run test of limits under stress.

**How it showed.** With 70,000 versions each voter held 1.3 GB, and as much after a restart. Under a limit of 1 GiB none started.

**Cause.** Control kept its last 1,024 views, and each change to a tenant copies its whole map of live keys.

**Fix.** Old views are also bounded by what they do not share, at about 16 MiB. The one before the present view always stays.

**What was ruled out.** A persistent map of keys: each order for 3,000 tenants would still copy a leaf for each, in all 1,024 views.

**Cost.** After large orders, a node that is a few revisions behind gets the whole view.

**Test.** `test_a_voters_memory_grows_in_step_with_key_versions` failed before the fix and passes with it. The script held, with 226 MiB.
