# No certificate could be had after voters had left

External script: `keys-no_certificate_after_fewer_voters`. Found by a model-run test of the keys.

**How it showed.** Of five founding voters two were drained. With one of the rest down, or a third drained, `certificate show` exited 1, and `pki renew` did not help.

**Cause.** Each identity says how many voters must sign, and that was for good a majority of the founders.

**Fix.** Whenever the voters change, they sign a list of their ids, and control keeps the latest that has as many signatures as their identities ask for. A certificate that carries it needs
a majority of that list, and at least two. `pki renew` now asks the cluster how many voters it has.

The same mistake let two of five sign in a cluster that had grown from three, even after a new CA. A later model-run test of the operator's tools showed that. The count at `pki renew` mends it; the older
identities stay valid until the CA is replaced.

**Not done.** Refusing the eviction would have left no way to shrink, and asking every identity for two signatures would let two of five forge.

**Cost.** A field and a command in format 4. A certificate with a list verifies only with this release. A cluster that had already shrunk to two voters needs `pki renew`.

**Tests.** `a_majority_of_the_voters_that_remain_signs_a_certificate` and `after_growth_and_a_renewal_a_minority_of_the_voters_cannot_sign` failed before the fix and pass with it.
`only_as_many_voters_as_sign_a_certificate_can_say_that_there_are_fewer` tries forged lists. The script held.
