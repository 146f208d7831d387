# A node that restarted itself let go of its pid file

Found by a failure of `voters_that_were_taken_for_lost_give_way_to_the_restored_control` in CI.

**How it showed.** `dev start` took the node for stopped and started a second process, and one of the two ended with "already running". A `dev stop` at that moment would have missed the node.

**Cause.** The file was closed on `exec`, and locked again only once the new program had read its config.

**Fix.** The descriptor, and so the lock, stays open across `exec`.

**Test.** `a_node_that_restarts_itself_never_lets_go_of_its_pid_file_and_outlives_broken_pipes`. The test that failed now also allows that a voter gives way and exits before `dev start` has seen it listen.
The first fails with the fix switched off, and passes with it.
