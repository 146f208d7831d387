# A true addendum was called invalid once a signer had left

Found by a model-run test of the keys. Script: `repro/open/keys-true_addendum_is_invalid_after_voter_leaves`.

**How it showed.** `certificate verify` refused a saved addendum after a voter that had signed it was replaced.

**Cause.** `pki attest` listed only certificates.

**Fix.** It fetches each certificate's addenda too, also for a certificate that it has listed before.

**Cost.** Two requests for each certificate with an addendum, at every run.

**Test.** `test_a_true_addendum_stays_valid_once_a_signer_has_left`. It was seen to fail without the fix and to pass with it.
