# `backup create` as root stopped an automatic backup

A model-run test of nodes that do not run as root found it. It has no script.

**How it showed.** The command exited 0 on a voter's automatic folder, and left `control.state` as root's. Every later update failed with "Permission denied", in 5 of 5 folders.

**Cause.** `join`, `migrate` and `backup restore` refuse root in another user's folder. `backup create` did not.

**Fix.** It refuses root if the backup's folder belongs to the node's user, and that is not root.

**What failed on the way.** A model-run test of the fix had root make the folder, which then did not exist to be checked. The nearest one that exists now counts. A reading found that the first version also refused a third user's medium, such as NFS that maps root to nobody.

**Cost.** A script that does this as root must now run as the node's user, as the manual says.

**Test.** `test_root_writes_no_backup_in_the_folder_of_a_node_that_is_not_root` fails without the fix and passes with it. The finder's case holds.
