# The exposure list named objects that were never under the key

External scripts: `keys-exposure_lists_unexposed` and `history-exposure_names_objects_never_under_key`.

**Found by** two model-run tests, of the key commands and of a recorded load.

**How it showed.** A key was rotated after a job's sweep and before its destruction. Revoking only the new version then listed the tenant's older objects too, as certain, and the certificate counted them.

**Cause.** Objects note the version that they were written under, so control infers where a job moved their copies. It took every version that was active until the destruction, and told that by wall time.

**Fix.** From format 4 each revoked version records its heirs by number: from the one active at its revocation to the one active at the last disk report or proof. If only some of them are exposed, its objects are listed with `certain: false`.
Versions revoked before format 4 keep the wider inference, which errs towards listing.

**Cost.** Two fields in format 4.

**Tests.** Those in `control/tests/state/heirs.rs` fail with the fix switched off, and pass with it. See also `a_version_that_is_exposed_only_through_an_uncertain_key_is_not_certain`. Both scripts hold.
