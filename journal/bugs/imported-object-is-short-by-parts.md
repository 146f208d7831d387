# An imported object was cut short when it was read by parts

Found by a model-run test of the promises.

**How it showed.** An object of two parts of 65 MiB from SeaweedFS gave 128 MiB, with no error.

**Cause.** SeaweedFS answers a HEAD of a part with the whole length, so the import cut the object into parts of 64 MiB. Reads took the count of parts from the source's ETag.

**Fix.** Reads count the stored parts, and an object whose ETag names none is one part. That mends what is imported already. The import asks with a GET if a HEAD does not answer for the part, and `--verify` compares the parts.

**Cost.** With `--verify`, a request to each store for each part.

**Test.** `test_the_parts_of_an_object_add_up_though_the_source_does_not_tell_them` and `test_both_stores_read_the_same`.
