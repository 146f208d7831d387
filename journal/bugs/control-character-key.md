# A key that XML cannot hold could not be uploaded in parts

External script: `leads-control_character_key_blocks_multipart`. Found by a model-run test of suspected bugs.

**How it showed.** boto3 could not parse the answer to the start.

**Cause.** The answer repeated the key.

**Fix.** The start, the completion, `ListParts` and `DeleteObjects` leave such a key out. A listing of open uploads still needs `encoding-type=url` while it has one.

**Cost.** None that was seen.

**Test.** `test_a_key_that_xml_cannot_hold_can_be_uploaded_in_parts`. It fails without the fix and passes with it, and the script holds.
