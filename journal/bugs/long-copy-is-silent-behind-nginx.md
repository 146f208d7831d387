# A long copy was silent behind nginx

**How it showed.** nginx buffers answers by default, so it held back the spaces of an early answer. The client timed out, and the copy was not made.

**Fix.** An early answer has `X-Accel-Buffering: no`. It was run again with nginx 1.22.
