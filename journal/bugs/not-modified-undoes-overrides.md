# A 304 undid the headers that a presigned URL had asked for

**Found by** a model-run test of clients, in Chromium.

**How it showed.** A URL with `response-content-disposition=attachment` downloaded an uploaded page at the first visit, and ran it at the second. One with `no-cache` gave old bytes after an overwrite.

**Cause.** The 304 had the object's own headers, and a browser takes those into its cached answer.

**Fix.** One function gives the headers of both answers. **Cost.** None.

**Test.** `test_a_304_has_the_headers_that_its_url_asks_for`.
