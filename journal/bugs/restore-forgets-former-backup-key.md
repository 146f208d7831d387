# A restore forgot the key of a forgotten backup

Found by a model-run test of the promises, on real processes.

**How it showed.** A backup was made and forgotten, and control was restored from an earlier one. After a report of the first one's theft, its key still began a new backup.

**Cause.** The keys of forgotten backups were in no view, so no storage node could give them back.

**Fix.** The view has them. Where control does not know a stolen key, the incident no longer says that it is refused.

**Cost.** Up to 1,000 places and fingerprints in the view.

**Tests.** `a_restore_keeps_the_key_of_a_backup_that_was_made_and_forgotten_since` and `an_incident_says_that_the_stolen_key_is_refused_only_if_control_knows_it`.
