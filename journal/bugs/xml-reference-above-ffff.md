# XML with a reference past U+FFFF was refused

External script: `clients-xml_reference_above_ffff_refused`. Found by a model-run test of the S3 clients.

**How it showed.** minio-py could not delete or tag a key with an emoji.

**Cause.** s3s has a wrong bound for such references.

**Fix.** The gateway writes them out as UTF-8 once the body's digest holds, and pads the end, since s3s has the length by then.

**Cost.** None that was seen.

**Test.** `test_xml_may_refer_to_any_character`. It fails without the fix and passes with it, and the script holds.
