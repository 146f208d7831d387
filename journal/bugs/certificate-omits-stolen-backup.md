# A certificate named the safe backups, and not the stolen one

**Found by** a model-run test that followed the runbook.

**How it showed.** The step `backup-key` ends with `backup forget`, before any job. The certificates then named only the new backups as holders of the destroyed key.

**Cause.** The list came from the registered backups alone.

**Fix.** From format 8 a destruction also records each stolen backup that may have had the key, from the incidents.

**Test.** `a_certificate_names_a_stolen_backup_that_had_its_key_though_that_is_forgotten`.
