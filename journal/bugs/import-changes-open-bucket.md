# An import locked a live bucket

Found by a model-run test of the promises.

**How it showed.** A run said that it copied nothing into an open bucket, but gave it versioning and ten years of `COMPLIANCE`. It also changed versions' tags and locks there. The command of 0.3.0 even copied versions into it.

**Cause.** Only one of four ways of writing asked whether the bucket was open, and the range checked that only if the command asked it to.

**Fix.** The command's writes pass one `Gate`. From format 8 the gateway gives each change of an import without `--undelete` an author that the home and the ranges refuse in an open bucket. Versions are refused so in format 7 too. The paths for format 6 are gone, and its command is refused. The summary reads each bucket's state again at the end.

**Cost.** A bucket that `--open` has opened gets its lifecycle rules only with `--undelete --final`.

**Test.** `test_every_setting_arrives_but_in_an_open_bucket_only_with_undelete`, `test_a_run_changes_no_tag_lock_or_setting_once_the_bucket_is_open` and `a_guarded_import_changes_nothing_once_its_bucket_is_open`.

**Scripts that took a step which is refused.** `stress-far_date_fails_exposure_hash.py` and `s3-copy_refuses_imported_id_with_plus.py` write an imported version into an open bucket. Their copies add the header `x-amz-keyfall-import-undelete: true` to `origin`, and are otherwise the same.
