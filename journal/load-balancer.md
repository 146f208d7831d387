# Behind a load balancer

**Problem.** A balancer that passes TLS through cannot add `X-Forwarded-For`, so the access log named it in place of every client.
There was also no tested config for one.

**A setting of its own.** `s3.proxy_protocol_from` is apart from `s3.trusted_proxies`. If a balancer that passes TLS through were a
trusted proxy, each client could write its own `X-Forwarded-For`. For a like reason a listed address must send the header, and is not
merely allowed to: a client behind a balancer that sends none could send one itself.

**The library.** `ppp` needs a second version of `thiserror`, which the dependency check refuses. `proxy-header` has no dependency. The
gateway peeks at the socket and takes just the header, so no wrapper stands between the socket and TLS afterwards.

**The config** balances by `leastconn`. It passes TLS through, or ends it if it is given a certificate, and then chooses for each request.

| Left out | Why |
|---|---|
| `on-marked-down shutdown-sessions` | A node that is stopping also fails its check, and its running requests would be cut |
| Retrying writes | One that got no answer may still take effect, after a later one |
| Retrying a 503 | It would multiply the requests of a tenant that is over its rate |
| A short timeout and a retry for reads | HAProxy's one server timeout also ends a download that a rate has paused |

So a request that is already at a stalled node waits for that node.

**Measured** with HAProxy 2.6, three nodes and four clients that never retry, in both modes. A rolling restart under reads and writes
failed no request. Nor did a gateway that was frozen until HAProxy had dropped it, in 6 of 6 runs with writes and the default lease.
That stall outlasts the lease, so the node could refuse what it holds. The lasting test therefore has a long lease, and only reads are in flight.
