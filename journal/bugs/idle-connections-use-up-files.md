# Idle connections used up a node's files

External script: `stress-idle_connections_use_up_files`. Found by a model-run stress test.

**How it showed.** Under a limit of 4,096 files no new client was served, and a fence could not be stored.

**Cause.** The limit on connections took no account of that on files.

**Fix.** Connections leave 4,096 files, or three quarters of a small limit, to the rest. A failed `accept` closes the oldest one too.

**Cost.** Under a limit of 4,096 files a node takes 1,024 connections.

**Test.** `test_idle_connections_leave_a_node_its_files`. It fails without the fix and passes with it, and the script holds.
