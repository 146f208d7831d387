# `pki attest` exited 0 without the exports

A model-run test of the operator's tools left it as a lead. It has no script.

**How it showed.** While the audit's disks are full, a listing of the audit fails. `pki attest` printed that, and exited 0 with an attestation under which a true export of a former key node is refused.

**Cause.** That failure was only a warning.

**Fix.** The command still writes what it has, and exits 1.

**Cost.** None.

**Test.** The end of `test_an_audit_on_full_disks_lists_a_revocation_or_says_that_it_cannot`.
