# Forms differed from S3's in five ways

**Found by** model-run tests of clients.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `${filename}` was stored as text | It was filled into the key alone | Every field but the signed ones gets it, escaped for XML or a URL where needed, within the fields' 64 KiB | `test_the_files_name_is_filled_into_every_field` |
| A policy from S3's manual was refused | It has a final comma, `\$` and `\v` | Those three are made strict JSON first. The library `json5` takes them, but has no limit on depth, so a deep policy would overflow the stack | `the_notation_of_s3s_manual_is_taken_and_enforced` |
| A preflight with `X-CSRF-Token` got 403 | Two headers were listed as harmless | All are granted but those that the form itself would be refused for | `test_a_browser_submits_a_form` |
| A form stored 130 fields of metadata, which clients could not read back | Its fields were not counted as headers | The PUT that it becomes passes the same check | `test_a_form_has_no_more_metadata_than_a_put` |
| A page could not read the refusal of a key that was too long | It came before the CORS rules were known | It waits for them | `test_a_browser_submits_a_form` |

A lead was true by reading: a name that is encoded as in a mail was cut at a slash in its base64. It now counts as a name that does not read.

**Cost.** A policy with an exact condition on the text `${filename}` no longer matches, as in S3.
