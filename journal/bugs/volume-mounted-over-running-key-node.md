# A volume that was mounted over a running key node's folder was written to

Scripts: `late_control`, `late_keys` and `late_audit`.

**How it showed.** Another cluster's folder was mounted over `control/`, `keys/` or `audit/` of a running voter. The voter ran on.
Within six seconds the scrub had replaced the stranger's Raft log, under the stranger's own superblock. Key files, the roster and audit chains were written too.

**Cause.** A key node pinned only those folders that were mounts at its start.

**Fix.** It pins all its folders, as a storage node pins `catalog/`. No file in a replaced folder is opened, and the process ends within a second.
Control used to set a damaged replica aside by moving `control/` itself, which a pin forbids. It now always uses `control/set-aside/`, as it did on a mount. So the volume also keeps its superblock.

**Test.** `a_key_node_ends_and_writes_nothing_if_a_volume_is_replaced_while_it_runs`. Without the pins the node did not end.

**A test that changed.** `a_certificate_lists_a_folder_of_keys_that_was_swapped` had a node run on after its `keys/` was swapped. It now waits for the node to end, starts it, and asks the same of the certificate.
