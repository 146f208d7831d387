# Characters that XML lacks broke a listing, tags and a delete

Suspected from reading by a model-run test of the S3 clients. It has no script.

**How it showed.** boto3 could not parse a first-version listing whose prefix had U+FFFF. A tag could hold that character too. `DeleteObjects` refused a key written as `&#1;`.

**Cause.** The first two checks knew only control characters, and s3s refuses a reference to what XML lacks.

**Fix.** Such a prefix is encoded, such a tag is refused, and the gateway writes those references out as it does [others](xml-reference-above-ffff.md). An error in `DeleteObjects` leaves such a version id out.

**Cost.** None. A tag that is stored already stays until it is replaced.

**Tests.** `test_a_prefix_that_xml_cannot_hold_can_be_listed`, `test_a_tag_that_xml_cannot_hold_is_refused` and `test_a_delete_may_refer_to_a_character_that_xml_lacks`. They fail without the fix and pass with it.
