# HAProxy used no node if `--s3-host` was an address

**Found by** a model-run test of clients. No release had it.

**Cause.** The config's [new `verifyhost`](balancer-takes-any-name.md) compares only a certificate's DNS names.

**Fix.** A storage node's certificates have each address of `s3_hosts` as a DNS name too.

**Not chosen.** A fixed name in every certificate. An `s3.certificate` would lack it, and every cluster would have to renew.

**Cost.** A cluster with such an address renews its certificates before it takes the new config.

**Test.** `test_the_s3_host_may_be_an_address`.
