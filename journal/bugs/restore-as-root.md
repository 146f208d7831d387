# A restore as root left keys that the node could not read

Found by a model-run test of operators' tools: `t8ops-restore_as_root_restores_nothing.py`.

**How it showed.** `backup restore` ran as root for a node that runs as another user. It exited 0, the key stayed lost, and a repeat as the right user failed on root's files.

**Cause.** The files are private to their maker, and only `join` checked the folder's owner.

**Fix.** `backup restore` makes the same check of the data directory before it writes.

**Test.** `root_restores_nothing_into_the_directory_of_another_user`, which needs root. The script shows the fault without the fix, and holds with it.

**What failed on the way.** The check first went by the directory's owner, and so refused a node that runs as root on another user's bind mount (`t9ops-root_node_cannot_restore.py`). It now goes by the file `owner`, which the node made.
