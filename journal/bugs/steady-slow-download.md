# A steady, slow download was cut

External script: `clients-steady_slow_download_is_cut`. Found by a model-run test of the S3 clients.

**How it showed.** Readers at up to 40 KiB/s were dropped, though 2 KiB/s is promised.

**Cause.** Progress counted only when the socket was writable, and Linux says so only once a third of up to 4 MiB has drained.

**Fix.** A full socket is also written to unasked, sixteen times in each timeout. It takes bytes as soon as any have left.

**Cost.** One more system call whenever a socket is full.

**Test.** `a_slow_reader_is_served_and_a_trickle_is_not`, now on a real socket. It fails without the fix and passes with it, and the script holds.
