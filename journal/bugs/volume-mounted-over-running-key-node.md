# A volume that was mounted over a running key node's folder was written to

Scripts: `late_control`, `late_keys` and `late_audit`.

**How it showed.** Another cluster's folder was mounted over `control/`, `keys/` or `audit/` of a running voter. The voter ran on.
Within six seconds the scrub had replaced the stranger's Raft log, under the stranger's own superblock. Key files, the roster and audit chains were written too.

**Cause.** A key node pinned only those folders that were mounts at its start.

**Fix.** It pins all its folders, as a storage node pins `catalog/`. No file in a replaced folder is opened, and the process ends within a second.
Control used to set a damaged replica aside by moving `control/` itself, which a pin forbids. It now always uses `control/set-aside/`, as it did on a mount. So the volume also keeps its superblock.

**Test.** `a_key_node_ends_and_writes_nothing_if_a_volume_is_replaced_while_it_runs`. Without the pins the node did not end.

**A wrong first fix.** It also ended a node whose `keys/` was merely deleted. If that happens on every voter, [their memory has the last copies](unmounted-folder-goes-unnoticed.md).
So that folder's pin allows it to go, and follows to an empty folder that is no mount. `voters_whose_keys_are_all_deleted_run_on_with_the_last_copies` guards that.
