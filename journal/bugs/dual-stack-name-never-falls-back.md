# A name with two addresses never falls back to IPv4

Script: `repro/cases/deploy-dual_stack_name_never_falls_back.py`. Found by a model-run test of deployment.

**How it shows.** The voters formed no cluster, though each answered over IPv4.

**Cause.** One timeout covers all of a name's addresses, so a silent first one uses it up (`net/src/tls/link.rs`, `client/https.rs`).

**Open.** `test_nodes_fall_back_to_ipv4_if_ipv6_is_dropped` in `tests/clients/known_issues` is expected to fail.
