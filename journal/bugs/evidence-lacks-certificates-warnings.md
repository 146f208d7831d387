# Exported evidence lacked an older certificate's warnings

Found by a model-run review.

**How it showed.** A certificate from before format 5 may [date its clean disks too early](disks-clean-before-eviction.md), and says nothing of cloned key volumes. `certificate show` and `certificate verify` warned of both.
`evidence export`, its `caveats.txt`, `evidence verify` and `certificate show --json` warned of neither. In an exported folder only the page to print had the warnings.

**Cause.** They were added where a certificate is laid out for reading, and those commands pass the signed form on.

**Fix.** The export writes both into `caveats.txt`, which the receipt covers and `evidence verify` prints. `certificate show --json` prints them on standard error, since its output must still verify.

**The admin API's** signed form has no place for unsigned text, so the answer has the warnings in a `Keyfall-Warning` header. The test is `test_the_api_warns_of_what_an_old_certificate_leaves_out`.

**Test.** `every_released_format_is_read_back_and_comes_to_be_sealed` named those three commands before the fix. It also demands that a certificate of format 5 gets no such warning.
