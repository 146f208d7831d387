# The old release could not read the cluster's folder

A model-run test of restores found it, with `repro/open/restore-going_back_cannot_read_cluster_folder`.

**How it showed.** After `admin-token add` in mid-upgrade, the release of format 4 refused `cluster.toml` for an unknown field, so the upgrade could not be undone.

**Cause.** Every setting was written, the new ones at their defaults too, and the old release refuses unknown fields.

**Fix.** `cluster.toml` and `genesis.toml` leave out a setting of format 5 that has its default.

**Cost.** None.

**Tests.** `test_a_new_token_adds_no_setting_that_format_4_does_not_know` and `a_setting_that_format_4_lacks_is_written_only_if_it_was_changed`.
