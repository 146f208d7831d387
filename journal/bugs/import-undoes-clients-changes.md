# A later import undid clients' tags, lock changes and deletes

External scripts: `repro/open/user-import_undoes_clients_tags_and_deletes`. Found by a model-run test of the import.

**How it showed.** A client changed a tag from `draft` to `final`. The next run set it back and exited 0, and a rule deleted the object. Deleted objects came back.

**Cause.** The import keeps no state, so it took every difference for a change in the source.

**Fix.** From format 6 a command names its author. When a client changes or deletes an imported version, its range notes that in a row, and refuses an import's change of the same kind. So no race can get between the check and the change. The import reports each refusal. `--undelete` is for versions that were deleted in order to be copied again.

**Not chosen.** A flag in the version, which goes with it. A file of the import's own, which a run from another machine would lack.

**Cost.** One small row for each imported version that a client changes or deletes, until the bucket is deleted. What clients did before format 6 is not known.

**Test.** `test_a_later_run_undoes_no_clients_tag_or_lock` and `test_a_later_run_undoes_no_clients_delete` failed before the fix.
