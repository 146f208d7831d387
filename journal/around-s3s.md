# What had to be built around s3s

**Problem.** s3s 0.14.1 parses and authenticates S3, with four known gaps: unsigned `x-amz-` headers, buffered form
uploads, unbounded bodies and Signature Version 2. Reading its source and running real clients showed more.

| Found | How | Now |
|---|---|---|
| Its router ignores what it does not know: `DELETE /bucket?versioning` deletes the bucket, and `PUT /key?uploadId=1` overwrites the object | Source | Each operation lists its query parameters. Any other makes a write `NotImplemented` |
| A presigned URL may last for any time | Source, prompted by an s3-tests case | Seven days |
| An `aws-chunked` body may end early without an error | Source | The gateway counts the bytes |
| XML bodies are not checked against `Content-MD5` or a checksum | Source | They are hashed on their way in |
| Any unknown `Host` is taken for a bucket's name | Source | Only hosts under the configured domain are |
| `GetObjectAttributes` quotes its ETag | s3-tests | The answer is amended |
| After an empty upload, the AWS CLI failed the next one with `'ETag'` | The CLI's test, in one of its first two runs | See below |

**Capping `aws-chunked` chunks.** The plain guard is to refuse long chunks, since s3s holds each whole. But the
encoding lets a client send a whole object as one chunk. Unsigned chunks are therefore cut up again before s3s sees
them, and only signed ones, which cannot be cut, are limited to 1 MiB.

**The empty upload.** hyper sends no `100 Continue` for a body of no bytes. The botocore inside AWS CLI 1.46.3 then
keeps that answer's status for the next upload on the connection and misreads its headers, so by its source it would
also report a refused upload as a success. The gateway closes such a connection. The first regression test used
boto3 and passed without the fix, because botocore 1.45.12 no longer has the bug; the test now checks for the close.

**Refusing Version 2 has a price.** Unconfigured boto3 still presigns URLs with it. The error names the setting to
change.

**s3-tests.** The first run passed 294 of 364, with all 39 on Object Lock. Nine failures were ours: the quoted ETag
(4), a version id reported in a suspended bucket (2), a part listed twice, a conditional delete that made a marker
for a key that never existed, and a missing `x-amz-delete-marker: false`. The second run passed 303, while 896
re-protection jobs ran on its tenants. A third, with no jobs, passed the same 303.

**What s3s costs.** In a flat profile of one node serving 4 KiB GETs, s3s with its signature check had 5.9% of the
samples, the `http` crate's header maps 4.7%, the gateway's own code 4.3% and hyper 3.3%. The kernel had 31% and
the allocator over 10%, some of which belongs to those four. For PUTs the four had 10% together. The machine was
heavily oversubscribed, so only the shares mean anything. A parser of our own for the hot operations could save
about a tenth, at the price of a second implementation of authentication, so none was written.
