# Closing a bucket while it is imported

**The problem.** The catalog merged two writers, the source and Keyfall's clients, by their clocks. One application that was pointed at Keyfall too early was enough. Four expected failures showed it, and three of them brought deleted data back with no report.

**The decision.** From format 7 a bucket that an import creates is *importing* until `--final` or `--open`. Its ranges refuse clients' writes and deletes, and every expiry. A run copies nothing into any other bucket without `--undelete`. Only the chosen options were built.

| Question | Chosen | Rejected |
|---|---|---|
| How does the operator delete what the source has deleted? | The run that names a version marks it, and clients may delete marked versions | `import --prune`, which breaks step 6 of the released manual. Any delete by id, which refuses the plain delete that step 6 allows without versioning, and lets a purge through that only clocks could order |
| Are tags, locks and settings closed too? | No. A later run knows those changes by version, with no clock | Closing them. A hold could not be set, and a lock or setting that differs could not be mended, so `--final` could never pass |
| What does a run do with an open bucket? | It compares, and reports what it would have copied | Refusing the bucket, which fails the repeat of a `--final` that opened only some buckets. Closing it again, which stops a live application if `--bucket` is forgotten |
| Which flag accepts an open bucket? | `--undelete`, which already means that deleted keys may return | A new flag that keeps the clocks' rules, which could then never be deleted |
| A run that is under way at `--open` | Each version says that its bucket must still be importing, and the range checks it | A check at the start of the run |
| A move that is under way at the upgrade | Its next run closes the bucket. The deletes that format 6 noted still count | Leaving it open, which for a standby is for ever |

**What could not be deleted.** The early deletes, the dates of cleared keys and `note_removal` decide what a logged command of format 6 does, so the ranges keep them for replay. No command reaches them any more, except for dates that format 6 left. Their tests on processes are gone, since no cluster that a test founds can reach them, and their tests of the state machine stay.

**Cost.** One request and one small row for each version that a run names as deleted. A trial's bucket needs `--open` before it can be emptied, and so does a standby before it takes writes. A plain delete of a named object removes that object only: if the source has meanwhile written the key again, the next run copies that write, whoever sent the delete.

**Scripts that took a step which is refused.** Each was replaced by one that opens the bucket first, or gives `--undelete` for a bucket that a client made, and is otherwise the same: `assume-import_refuses_ordinary_objects.py`, `import-undeleted_version_cannot_be_read.py`, `import-access_log_names_another_version_id.py`, `user-import_undoes_clients_tags_and_deletes.py` and `user-import_keeps_outdated_settings.py`.

**Tests.** The four expected failures, with the refusal in place of the early delete; `test_a_bucket_takes_no_clients_write_until_a_final_run_has_no_problem`; and the tests of importing buckets in `objects/tests/model`.
