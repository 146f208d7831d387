# A delivery brought back a removed admin token

Found by a model-run test of the operator's tools.

**How it showed.** A token was removed through the API. After a routine delivery and a start without a leader, it was obeyed for `skip-recovery`.

**Cause.** `join` replaced `admins.toml` with the folder's, which did not know of the removal, and the file kept no record of it.

**Fix.** The file keeps a withdrawn name with an empty hash, and `join` carries those over. Only the cluster can give the name a token again. An earlier release matches no token to such a line.

**Test.** `a_delivery_does_not_bring_back_a_token_that_the_api_removed` failed before the fix and passes with it.
