# One request's panic must not end a node

**Problem.** A release aborted on any panic, since a node with a dead background task may break a promise and one that
restarts cannot. But s3s parses what strangers send, and one PUT had already [ended a node](review-against-dependencies.md).

| Option | Verdict |
|---|---|
| Guard each input that is known to panic | Kept for the one we know, as it gives a better error. It does nothing for the next |
| The gateway in a process of its own | One more hop and copy for every request |
| Tell by the panic's file name whether it is in s3s | A panic inside `http`, `time` or an XML parser that s3s called has another name |
| **Unwind, with a hook that aborts unless the thread is polling a request** | Chosen |

The hook runs before anything unwinds, so every other panic ends the process just as it did. A request's calls into the
catalog client, the key client and the replicas count as outside it: their locks do not poison, and other requests would go
on with whatever was half changed. What a request owns (its share of memory, its write ticket, chunks not yet committed) is
given up by the same destructors that run when a client hangs up.

The answer is `InternalError`, and the connection lives. A panic in hyper, or once the body has begun, closes the connection.
The log names the place but not the message, which may quote a signature.

A debug build now aborts too. Before, a panicking task in a test cluster died alone, unlike in a release.
