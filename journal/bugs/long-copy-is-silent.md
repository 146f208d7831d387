# A long copy sent nothing, and was thrown away at the client's timeout

Script: `clients-long_copy_is_silent`.

**Cause.** The answer began only after the commit.

**Fix.** After 5 s a copy of over 4 MiB answers 200 and sends a space each second, as S3 does (`gateway/api/late.rs`). Quicker and smaller ones keep their true status, since a client
that is not an SDK may miss an error inside a 200.

The version's id is a header, so it must be known before the commit, but an id began with the sequence number that the commit gives. The options were:

| Option | Verdict |
|---|---|
| Leave the id out, or send it as a trailer | Clients would lose it |
| Interim 1xx answers | hyper's server sends none |
| Promise a sequence number far ahead | Of two concurrent copies to one key, one would have to fail |
| **A random id, with a row that gives its sequence number** | Chosen. It costs one small row for each such version |

If versioning is suspended meanwhile, the copy fails. If it is enabled meanwhile, the client is told no id.

**Test.** `test_a_copy_outlasts_the_clients_read_timeout` fails on 8b37ca8.
