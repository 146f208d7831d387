# A running key node never noticed that its root key file was lost

Found by a model-run test of the core under faults.

**How it showed.** Two voters' root key files were damaged in turn, with all nodes settled in between. After a power cut that the third's disk did not survive, no key was left.

**Cause.** The file was read only at a start. The check of the key files opened them with the key in memory.

**Fix.** Each check first reads the root key file from the disk. While it lacks the key, the node names the trouble and vouches for no key file. `root-key rotate` mends it. The file is not written back unasked, since its volume may be unmounted.

**Cost.** One small read and sync a minute.

**Test.** `a_running_node_vouches_for_no_key_while_its_root_key_file_is_damaged_or_gone`. It fails without the fix and passes with it, and the external script holds.

**What failed on the way.** The check read the place that the path's links had at the start. A model-run test of the fix refreshed a linked volume, and the nodes stayed sick. Links are now followed at each check, rotation and erasure: `a_link_is_followed_anew_at_each_check_and_rotation`.
