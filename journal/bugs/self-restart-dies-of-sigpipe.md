# A node that restarted itself could die of SIGPIPE

Found by a model-run test of the storage nodes.

**How it showed.** Beside clients that had hung up, about one restart in twenty ended the process without a word. systemd takes that signal for a clean stop.

**Cause.** `Command::exec` stops ignoring SIGPIPE, while other threads may still write to closed sockets.

**Fix.** The node calls `execve` itself, so the signal stays ignored.

**Cost.** None.

**Test.** `a_node_that_restarts_itself_never_lets_go_of_its_pid_file_and_outlives_broken_pipes`. It fails without the fix and passes with it, and the case that showed the bug holds on real processes.
