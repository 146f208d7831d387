# Messages that misled a new operator

**Found by** a model that followed the manual as a new operator.

| Where | What misled | Now |
|---|---|---|
| `key find` on an encrypted key file | It advised a job for one tenant. Such a file exposes nothing alone, and means every tenant with its root key | It says that |
| `key find` on a root key or a backup key | "holds no key" | It names the kind of key, and the remedy |
| `certificate disk-destroyed` | "no such certificate", though none was named | It says to wait for a later job, or to name the disk |
| `status`, for a disk that waits for `node resume` | A second problem said to mend or replace it | Only the wait is shown |
| `status` and `node list`, with one disk down | The node was "up" and "settling" | Both say that a disk is lacking |
| The log, for an unmounted disk | "start the node", which still ran | It adds "if it has ended" |
| `backup create` on an automatic backup | It asked to be run after each change of keys | It says that the voter does that |
| A job's bytes left | "unknown on 6 node(s)" counted disks | It says disks |

**Tests.** `backups.rs`, `automatic_backups.rs`, and in `operator/`, `addenda.rs`, `figures.rs` and `lost_disks/several.rs`.
