# A host with its final dot was read as a path

External script: `deploy-host_with_final_dot_read_as_path`. Found by a model-run test of deployment.

**How it showed.** A PUT to `BUCKET.DOMAIN.` overwrote an object in the bucket that its key began with.

**Cause.** The host did not end in the domain, and any such host is addressed by path.

**Fix.** One final dot is dropped from the host and from the domain. A domain that could match no host, as with a port, stops the start. `s3_domain` in `cluster.toml` gives new nodes the domain; a node that has none still cannot tell such a host.

**Cost.** A node with such a domain must have it corrected.

**Test.** `test_a_bucket_can_be_named_by_its_host`. It fails without the fix and passes with it, and the script holds. `a_domain_that_could_match_no_host_is_refused` covers the start.

**Later.** Certificates lacked the wildcard for `s3_domain`, so clients refused `BUCKET.DOMAIN` over TLS. New ones have the domain and its wildcard (`a_new_node_gets_the_clusters_s3_domain`).
