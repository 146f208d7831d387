# A slip in XML was read as something else, and rules deleted the wrong objects

Scripts: `repro/open/assume-lifecycle_rule_misread_deletes_objects`, `repro/open/stress-lifecycle_filter_of_text_deletes_all`. Two model-run tests found it independently.

**Shown.** `2,555` days became 2, for an expiry and for a `COMPLIANCE` default, and `5GB` became 5 bytes. `<Filter>tmp/</Filter>` got 200, and expired the whole bucket.

**Cause.** s3s reads a number up to its first other character, and skips text between elements. The gateway's own check of each document looked only at the elements' names.

**Fix.** That check (`gateway/front/documents.rs`) now refuses both, for every document. Reading s3s showed a third form of the slip, `<Filter Prefix="tmp/"/>`, so attributes are refused too. A number's text is gathered across comments and references, as s3s gathers it.

**Cost.** Rules that were misread before stay as they were stored, and nothing can tell them from meant ones. The changelog asks users to read theirs back.

**Tests.** Both in `tests/clients/test_strict_xml.py` fail on b3f03b15.
