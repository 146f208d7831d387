# A byte-order mark made `DeleteObjects` delete another key

Found by a model-run test of the S3 clients.

**Cause.** quick-xml's positions leave out the mark, so a reference past U+FFFF was replaced three bytes early.

**Fix.** The mark is counted, and a body is refused unless the reference is at the place to be replaced.

**Test.** `test_xml_may_refer_to_any_character`. Seen to fail before the fix and to pass with it.
