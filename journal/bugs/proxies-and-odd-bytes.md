# A client could hide its address from the access log, and slips with proxies were silent

**Found by** model-run tests of clients behind nginx and HAProxy.

| How it showed | Cause | Fix |
|---|---|---|
| One byte over 127 in `X-Forwarded-For` made the log name the proxy | The whole line was dropped with it | The log decodes every header and path lossily, so the claimed key and a copy's source stay too |
| `[2001:db8::1]` did the same | Brackets were taken only with a port | They are taken alone |
| A proxy that was listed as `::ffff:10.0.0.5` never matched | Only the peer was made canonical | The listed address is too |
| An unlisted balancer failed every connection, with no trace | Only listed peers' first bytes were looked at | A node peeks at each connection, and warns at most every ten seconds |

**Cost.** One `recv` more for each connection.

**Tests.** `only_a_listed_proxy_is_believed_about_its_client` and `test_only_a_listed_address_may_name_a_client_and_it_must`.
