# A later run did not follow a change to `COMPLIANCE`

Found by a model-run test of the promises.

**How it showed.** The source raised a retention from `GOVERNANCE`. Each run named it, and `--final` left the bucket closed.

**Cause.** A change of mode needs the right to bypass, which the import's key lacks.

**Fix.** From format 8, an import may raise the mode in a closed bucket, with a date that is no earlier. In an open one it still only names it.

**Cost.** None.

**Test.** `test_a_later_run_follows_a_change_to_compliance` and `an_import_raises_a_retention_to_compliance_but_never_shortens_or_lowers_it`.
