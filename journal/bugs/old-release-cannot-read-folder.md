# Old release cannot read folder

**This is open.** A model-run test of restores found it, with `repro/open/restore-going_back_cannot_read_cluster_folder`.

**How it shows.** Once this release's commands have changed the cluster's folder, the release of format 4 cannot read it. To go back, delete the settings that it does not know from `cluster.toml`.

**The cause, by reading.** `ClusterDir::save` writes every setting, and the earlier release refuses unknown ones.

**A proposed fix.** Write no new setting that has its default value. Nothing was tried yet.

**The test.** `test_a_new_token_adds_no_setting_that_format_4_does_not_know` is expected to fail.
