# A later import put back deleted buckets and their removed rules

The rules were found by a model-run test of the import. The buckets were a known issue.

**How it showed.** A client removed a moved bucket's lifecycle rules. The next `--final` put them back, exited 0, and they deleted an object that only Keyfall had. A deleted bucket came back with all its objects.

**Cause.** Clients' changes were noted only for versions. A missing bucket or setting passed for one that was never copied.

**Fix.** From format 6 a bucket's change names its author too. The home notes which settings clients have changed, and refuses an import's change of those. It refuses an import's creation of a bucket whose name was deleted before, even if a client has used the name again, since the deleted versions' marks went with the bucket. `--undelete` lifts only that.

**Not chosen.** Letting `--undelete` put back settings. Whoever wants an object back does not want rules that delete.

**Cost.** One small row for each configured bucket. An import after a trial that was deleted needs `--undelete`.

**Test.** `test_a_later_run_puts_back_no_setting_that_a_client_removed` and `test_a_later_run_undoes_no_deletion_of_a_bucket` failed before the fix. `test_a_later_run_undoes_no_clients_delete` used to demand that the bucket comes back, and now gives `--undelete` for that.
