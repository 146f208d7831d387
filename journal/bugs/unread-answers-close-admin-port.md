# Clients that read no answer closed the admin port

**Found by** a model-run test of the limits.

**How it showed.** 256 connections with no token asked for `/openapi.yaml` many times, and read nothing. The node then answered no health check, and with all key nodes so, no key could be revoked.

**Cause.** A connection that had to make way waited for its answer to be sent, with no limit. The port had no timeout for writes.

**Fix.** Such a connection gets 100 ms once its handler has ended. The port shares the S3 port's timeout for slow readers, which also frees unread pages of the access log. The same mistake had three more forms:

- A running handler keeps its connection, and any viewer could keep 256 running with bodies that never came. Tokens that are no admin's now get three quarters of the port, and one of them half.
- Tenants' tokens have their own budget of unsent pages, so that they cannot keep operators from the log.
- A viewer could start any number of counts, which outlived their requests. Those who ask about one tenant now share the next count.

**Cost.** While the port is full, a large answer can be cut off. Unsent pages may take 512 MiB, not 256. A question may wait for one earlier count.

**Test.** `clients_that_read_no_answer_or_send_no_body_keep_no_operator_out`.
