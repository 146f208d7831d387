# Under a low rate of bytes, an upload outlasted its client's read timeout

A model-run test of S3 clients found it. It is open, and has no script.

**How it showed.** With `--bytes-per-s 300KB`, `aws s3 cp` of 48 MiB had not ended after 330 s, nor in a second run after 480 s. The rate allows 168 s. The second run logged 13 `UploadPart` with 499, and none with 200. Release 0.2.0 had not ended after 330 s either.
With `--cli-read-timeout 0` it took 168 s. All of this was on loopback.

**Cause.** The rate is shared evenly, so each of six parts got 50 KB/s, while the sockets' buffers take much of a part at once. The client has then sent a part long before the node has read it. It waits 60 s for an answer, hangs up, and sends the part again. This is inferred from the run without a timeout.

**Weighed, and not built.**

| Option | Why not |
|---|---|
| Serve a tenant's uploads in turn | The sixth part would wait 140 s, and the client's 60 s hold for a blocked send too |
| Refuse those that cannot end in time | The client gives up after a few quick retries, and so do patient clients that succeed today |
| Take a body's end at once, and charge it to later requests | A debt of megabytes refuses the next parts in the same way |
| A small receive buffer | It leaves the sender's own buffer of up to 4 MB, which lasts 80 s at a part's share |

**Expected failure.** `test_a_paced_upload_is_answered_soon_after_its_client_has_sent_it` sends ten seconds' worth of bytes through a small send buffer, and waits 3 s in place of 60. It failed in ten runs of ten, and passed without the rate.
