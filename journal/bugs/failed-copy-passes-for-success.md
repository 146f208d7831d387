# A copy that failed inside its early 200 passed for a success

Scripts: `repro/open/clients-move_near_quota_loses_object`, `repro/open/clients-move_loses_object_after_late_error`, `repro/open/s3-access_log_calls_failed_copy_a_success`. Model-run tests with real clients found it.

**Shown.** `mc mv` exited 0, and the object was under neither name. The access log had such a copy as a 200, with a version that never existed.

**Cause.** The [early answer](long-copy-is-silent.md) ended with a well-formed `<Error>`, as S3's does, and `mc` takes that for a result. The log's record was written when the answer began.

| Option | Verdict |
|---|---|
| No 200 before the commit | A copy that outlasts the client's read timeout could never succeed |
| Repeated `100 Continue`, and then the true status | Not tried. hyper's server sends none, and clients and proxies differ in how many they accept |
| Break the connection off | Not enough alone: a proxy that speaks HTTP/1.0 to the node sees an ordinary end |
| Break it off after an error that no XML parser accepts | The first fix. An independent test broke it: an old `object_store` never reads the body, and a new one behind nginx only searches it for two words (`break1-rename_loses_object_after_early_200`, `break1-rename_through_proxy_loses_object`) |
| Also finish the copy when the client leaves | A late failure would still lose the object |
| **Break it off so, and answer early only to AWS's SDKs** | Chosen. They send `amz-sdk-invocation-id`, and read the body |

**Fix.** `gateway/front/early_answer.rs` ends the body so, and owns the log's record until the copy has ended. A copy's conditions are also checked before the 200, so a hopeless one still gets its 412.

**Cost.** An SDK reports a late failure as a broken connection, without its code, and may try the copy again. Any other client waits in silence, as under 8b37ca8, so its copy fails if that outlasts its own or a proxy's timeout.

**Tests.** `test_no_client_takes_a_failed_copy_for_a_move` (`mc`, rclone, s3cmd and the AWS CLI) and `test_a_long_copy_is_answered_and_logged_as_it_ended` fail on b3f03b15.
The access log's script now gets no early answer, and its client times out. So it was run with the SDKs' header, and with a longer timeout.
