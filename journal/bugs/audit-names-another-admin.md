# The audit named another admin

A model-run review of the design found it. Its script is `repro/open/design-audit_names_another_admin`.

**How it showed.** `admin-token` and `pki` acted under a token from the cluster's folder, if the folder did not know the token in `--config`, or the cluster refused it. A viewer's config could so add a token.

**The cause.** `ClusterDir::api` tried each config in turn, in silence.

**The fix.** A config of this cluster, known by its token or its CA, is the only one used. Another cluster's `--config` is refused. Only with no config, or with a `KEYFALL_CONFIG` that is left over from another cluster, is the folder's token taken, and the command then says which.

**The cost.** A script whose config has a removed token now fails, where it borrowed another.

**The test.** `test_an_order_is_audited_under_the_token_in_its_config` and `test_a_viewers_config_borrows_no_token_from_the_folder`.
