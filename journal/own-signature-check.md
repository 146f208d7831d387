# Checking signatures in the gateway

**Problem.** Real clients were refused for things that S3 takes: a signature for the region `US` (s3cmd's default), `Date` in place of
`x-amz-date`, a day of one digit in a date, a file name that is not ASCII, a signed chunk over 1 MiB. s3s 0.14.1 checks the signature and then
parses the same headers strictly, so nothing between the two could mend a signed header.

| Option | Verdict |
|---|---|
| A later s3s | 0.15 to 0.17 all need Rust 1.96, and the project builds with 1.95 |
| A patched copy of s3s | A whole library to keep, for a few parsers |
| Call s3s twice: once to check the signature, once with mended headers | The region and the date fail in the first call |
| Check the signature in `front/`, and hand s3s an unsigned request | Chosen |

The check is HMAC and SHA-256 from aws-lc-rs, over a canonical text. With it went the guards that only made up for s3s's own: the re-cutting
of unsigned chunks, the limit on signed ones, a second check of the body's hash for XML, and the matching of error texts. Conditions, ranges, dates
and an object's own headers are now withheld from s3s and read in `api/`.

**Chunks are passed on before their signature is checked.** Holding each whole is what had forced a limit. Nothing commits until the body has ended
without an error: `receive` demands the trailers, which exist only then.

**Two documents are still mended as text** (`front/documents.rs`): a retention date with no zone, and `BlockedEncryptionTypes`.

**An access key is checked again** when the body has arrived, and before a copy commits. A commit that is already on its way to the catalog
when `access-key revoke` returns can still apply.
