# `/readyz` refuses a PROXY header

**Found by** a model-run test of what Keyfall assumes of other systems.

**How it showed.** A check of a ready node, from an address in `proxy_protocol_from`, got a TLS alert. Some balancers put the header on their health checks too, and would find every node unhealthy.

**Cause.** Only the S3 port reads the header. The admin port takes it for the start of TLS.

**Fix.** The admin port skips a PROXY header if there is one. Its first byte tells it from TLS, and nothing there uses its address, so no list is needed.

**Cost.** One more system call for each admin connection.

**Test.** `test_a_health_check_may_begin_with_a_proxy_header` failed without the fix.
