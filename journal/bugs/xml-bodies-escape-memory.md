# Parsed XML escaped the memory limit

External script: `leads-xml_bodies_escape_memory_limit`. Found by a model-run test of suspected bugs.

**How it showed.** Sixteen bodies of empty `<Part/>` elements took 1.5 GiB.

**Cause.** A body was charged three times its size, and s3s built every entry before any limit.

**Fix.** Entries are counted before s3s sees them, and a completion is charged for as many as it could have.

**Cost.** A completion takes up to 10 MB more of the buffers.

**Test.** `test_a_list_of_more_parts_than_can_exist_is_not_parsed`. It fails without the fix and passes with it, and the script holds.
