# An offline backup wrote to a running voter's log

Script: `assume-offline_backup_writes_running_nodes_log`.

**How it showed.** `backup create --offline` ran in a second container beside a live voter. It cut and appended to that voter's Raft log. After a crash the voter set its files aside as damaged.

**Cause.** The command took a free port for a stopped node, but each network namespace has its own ports. And it read the log by opening it as a start does.

**Fix.** It takes the lock on the data directory that a node holds, and keeps it until the keys and the audit are copied too. It opens the directory read-only, and replays the log without cutting a torn frame or adding a record.
Either part alone would do for the log, but a file system that does not share locks needs the second.

**Test.** `an_offline_backup_refuses_a_running_voter_and_changes_nothing_of_a_stopped_one` failed before the fix.
