# At the limit of connections, the newest was closed

Found by a model-run test of the S3 clients.

**How it showed.** Over HTTPS, with every connection in a request, a client that had waited for room was reset in its handshake.

**Cause.** A request to make room that no old connection was left to hear stayed stored, and the newcomer took it. The admin port had the same code.

**Fix.** Both listeners share one `Room`. It drops that request, and asks no connection in its first quarter of a second.

**Cost.** At the limit, a flood of mute connections is taken in at four times the limit a second.

**Test.** `a_connection_that_waited_for_a_slot_is_not_itself_asked_to_close`. It fails without the fix and passes with it, and the case that showed the bug holds on real processes.
