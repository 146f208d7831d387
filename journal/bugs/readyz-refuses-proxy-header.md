# `/readyz` refuses a PROXY header

**Found by** a model-run test of what Keyfall assumes of other systems.

**How it showed.** A check of a ready node, from an address in `proxy_protocol_from`, got a TLS alert. Some balancers put the header on their health checks too, and would find every node unhealthy.

**Cause.** Only the S3 port reads the header. The admin port takes it for the start of TLS.

**Proposed fix.** Skip a PROXY header on the admin port if there is one. Its first byte tells it from TLS. Checks without one must go on working.

**Test.** `test_a_health_check_may_begin_with_a_proxy_header` is expected to fail.
