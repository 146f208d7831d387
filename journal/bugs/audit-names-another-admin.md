# Audit names another admin

**This is open.** A model-run test of the design found it, with `repro/open/design-audit_names_another_admin`.

**How it shows.** `admin-token` and `pki` can act under another token than that in `--config`. They silently fall back on the tokens in the cluster's folder, so the audit names the wrong admin.

**The cause, by reading.** `ClusterDir::api` drops a config whose token the folder does not know, and after a refusal tries the folder's other tokens.

**A proposed fix.** Use a named config, and only that. Nothing was tried yet.

**The test.** `test_an_order_is_audited_under_the_token_in_its_config` is expected to fail.
