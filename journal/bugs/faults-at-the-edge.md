# Six faults that clients met at the gateway's edge

The tests in Python fail on 8b37ca8.

| Fault and script | Cause | Fix | Test |
|---|---|---|---|
| A clean stop failed requests behind a balancer: `clients-clean_stop_behind_balancer` | The listener closed as the node turned unready | It serves on for `stop_delay`, and ends each connection with its next answer. A fixed delay would slow every `dev down`, so it applies only if `/readyz` has said "ready" in the last 90 s | `test_a_stop_gives_a_load_balancer_time_to_notice` |
| The refusal of a slow upload was lost: `clients-refusal_of_slow_upload_is_lost` | The rest of the body was read for one second | It is read for as long as it keeps coming, up to 15 minutes, unless the connection's slot is wanted | `test_the_refusal_of_an_upload_arrives_however_long_its_body_takes` |
| TLS 1.2 broke off at 256 GiB: `assume-tls12_download_is_cut` | It cannot change keys, and AES-GCM is good for 2^24 records | The node prefers ChaCha20 there, and ends a TLS 1.2 connection between requests after 2^20 records. Raising the limit would have weakened the cipher. One GET of over 240 GiB under AES-GCM can still be cut, which the manual says | `test_tls_1_2_gets_a_cipher_that_carries_any_amount_if_it_has_one`, `only_a_tls_1_2_connection_ends_for_what_it_has_sent` |
| Listings refused parameters | Empty ones were parsed, or taken for unknown sub-resources. `upload-id-marker` had to be an id | Empty ones are dropped, and that marker is compared as text | `test_every_listing_ignores_every_empty_parameter`, `test_an_upload_id_marker_is_only_compared_as_text` |
| A plain body that listed `aws-chunked` was refused | The header alone was taken for framing | A decoder reads along, and only a body that it follows to a last chunk is refused | `test_a_plain_body_may_call_itself_chunked` |
| `tenant delete` took 92 s for 10,050 buckets | One bucket at a time | 32 at once, which share the same 64 deletes in flight | None, as only the time changed. In one run each, 1,000 empty buckets took 14.6 s before and 0.7 s after |
