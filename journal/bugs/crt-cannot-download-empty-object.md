# AWS's CRT client could not download an empty object

**How it showed.** `aws s3 sync` with the CRT, and awscrt by itself, failed with `InvalidRange` on Spark's `_SUCCESS`.

**Cause.** The client asks for a range first, and asks again only if the 416's body has an `ActualObjectSize` of 0. Keyfall gave the size only in `Content-Range`.

**Fix.** The body has that element. Both clients were run again.
