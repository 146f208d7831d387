# Four small misreadings of requests

A model-run test with real clients found them. Each test is in `tests/clients/test_understood.py`, and fails on b3f03b15. No fix has a cost.

| Script | Shown, and its cause | Fix | Test |
|---|---|---|---|
| `clients-attributes_ignore_conditions` | `GetObjectAttributes` never judged its conditions | It shares the check of a GET | `test_conditions_bind_a_read_of_attributes` |
| Its note | A weak ETag matched in `DeleteObjects`, since its mark was dropped | It keeps the mark | `test_a_weak_etag_in_a_list_of_deletes_matches_nothing` |
| `clients-tag_that_is_not_utf8_is_changed` | A tag in Latin-1 was decoded with loss | `InvalidTag` | `test_a_tag_that_is_not_utf_8_is_refused` |
| `clients-s3cmd_cannot_copy_under_lifecycle_rule` | s3cmd sends `x-amz-expiration` back, and got `NotImplemented` | It passes, like the other headers of a `HEAD` | `test_a_write_takes_every_header_that_a_head_gives` |
