# A join token from the midst of a change of CA admitted any host

External script: `operator-token_during_ca_change_admits_any_host`. Found by a model-run test of the operator's tools.

**How it showed.** A token that was printed between `pki new-ca` and `pki renew` admitted a second host, after its deadline.

**Cause.** No CA that the nodes trust can issue then, so the token carried the folder's own identity, which has no deadline.

**Fix.** Such a token has no identity. It brings CAs and admins to a host that has one, and `join` refuses it elsewhere.

**Cost.** A node that has lost its host between the two steps gets a new one only after `pki renew --skip-down`. An earlier release's `join` refuses such a token.

**Test.** `a_token_from_the_midst_of_a_change_of_ca_updates_a_host_but_admits_no_other` failed before the fix and passes with it. The script held.
