# Through the shipped HAProxy config, an upload got another request's answer

**Found by** model-run tests of clients, with HAProxy 2.6 ending TLS.

**How it showed.** After an empty upload, boto3's next one waited 30 s and returned 200, even if the node had refused it. After a large upload that was refused early, the next request failed or hung.

**Cause.** The node guarded both cases with `Connection: close`, which holds for one hop. HAProxy drops it.

**Fix.** The node sends `100 Continue` for an empty body too, so no proxy matters. hyper has no hook for that, so the stream under it does. It still closes if an earlier answer is unflushed, which takes a client that pipelines. For refusals, the config tells the client to close after any 4xx or 5xx to a PUT or POST. It does not go by the node's word, since HAProxy may close even where the node keeps its side.

**Cost.** Behind HAProxy, a refused write costs the client a new connection.

**Tests.** `test_each_upload_of_a_real_client_gets_its_own_answer` sends every pair of nine kinds of upload, in both modes. `test_an_empty_upload_gets_its_100_continue` replaces a test that demanded the closing.

The config also let no answer with over 101 headers pass, and added one to each request. `test_an_object_with_as_many_headers_as_a_node_takes_reads_back` shows that. nginx gave 502 for 4 KB of metadata, so the manual now names its buffers.
