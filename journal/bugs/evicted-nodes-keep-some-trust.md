# Evicted nodes keep some trust

What the fixes for [voters that left](evicted-voters-sign.md) and for [a node that is being evicted](evicted-node-gets-new-keys.md) left; found by reading them.

**How it showed.** Two voters are killed, replaced and evicted. The identities on their disks sign a made-up certificate, and `certificate verify` accepts it.

**Cause.** A voter erases its identity only if it runs again, and an offline check cannot know who has left. Only a new CA ends such an identity.

**Why `ca.pem` alone cannot mend it.** The check has only the file and `ca.pem`, and an eviction changes neither. What two voters sign before their eviction must verify for good.
Their disks can make the same bytes afterwards, for any contents and with any date. So a check that refuses the second refuses the first too.

- A list of evicted voters inside the certificate is left out by a forger.
- Signing keys that move on with time do not move on a disk that never runs again.
- Asking for every voter's signature gives no certificate while one is down, and fails as soon as all of one time have been replaced in this way.
- A bare list of former voters would work, but would also refuse the true certificates that those voters signed. A new CA is just that, and `certificate show` then signs each anew.

**Fix.** `keyfall pki attest` has the CA sign the ids of the former voters and the digest of every certificate so far. It writes that beside `ca.pem`, where `certificate verify` looks by itself.
A listed certificate is valid whoever signed it. On any other, the signatures of former voters do not count. Evicting or draining a voter attests at once if the admin config is in the cluster's folder, and otherwise says to.
Without the list, or for a later certificate, the command says that only the signatures were checked.

- The list could have named the present voters. A voter that joins later would then have spoiled true certificates.
- The digests come from certificates that a majority has just signed, through the existing API. One key node's word would have let it get the CA's signature on anything.
- The list only grows, since control drops old certificates. `--also` adds a saved one that was dropped before any list had it.
- If fetching fails, the former voters are written all the same.

**Left.** An auditor with an old list does not know who has left since. The command prints the list's date.

**Tests.** `test_voters_that_were_evicted_while_down_cannot_sign_a_certificate` fails with the release before the fix, and passes unchanged.
`voters_that_were_evicted_while_down_keep_their_true_certificates_and_sign_no_other` shows the same made-up certificate pass before the attestation and fail after it.

**Expected failure.** `test_an_evicted_node_learns_of_no_later_tenant` shows what is left. An evicted node that runs still gets each view, and stores the name of a later tenant.

Three remedies for that were thought through, and none was built.

- To send it no view. It needs the groups and the keys' states to hand over what may be last copies, and to learn that it was resumed.
- To stop once it has reported its erasure. A node in the wrong hands never reports.
- To send it a view without names. A stored view is what a restore recalls, and the newest on any disk wins, so that would put blank names into a restored control. Later changes also come as differences, so a resumed node would keep the blanks. It needs a second kind of view, in memory and on disk.

The second was then tried: control sent no view to a node that had reported the erasure of its catalog. The test still failed, since the node gets views until it reports, and a tenant can be made meanwhile.
A test of evictions, which fetches the view with such a node's identity, timed out. By the code, such a node would also wait at its next start without saying why. So it was taken out again.
The third would need a mark in the stored view and a record of each rejoining, which was too large a change before the release.

**A stolen node is locked out.** The attempts above waited for the node's own report. An incident is the operator's word, so it needs none. A storage node that one names gets no start, lease, view or key, from the report on. That also holds for one of three, which cannot be evicted, and used to go on serving.

- The leader and the key service judge by the view, so this needs no format.
- A waiver of `shut-out` lets a member back, and `--share-names` a leaving node, so that either can give its last copies.
- We considered locking a member out only while the cluster can spare it. A thief could then get back in by taking another node down.
- We considered beginning its eviction though it has nowhere to go, so that other nodes refuse its calls too. Only closing the incident could then undo that, so the step still waits and tells the operator to cut the node off.

**Cost.** A report stops a running node that the cluster may need, until an admin waives the step. A stolen node that is switched on no longer erases its disk. A node that was evicted with no incident keeps its trust, so the expected failure stays.

**Tests.** `a_stolen_node_that_runs_learns_of_no_later_tenant`, `a_node_stays_stolen_after_a_waiver_and_a_tenants_own_export_says_so` and `a_stolen_storage_node_is_locked_out_unless_an_operator_needs_it`.

**Other nodes refuse a stolen member too.** One of three storage nodes cannot be evicted, and its identity could still read and drop the others' copies. Each node now treats a locked-out caller as an evicted one. The ranges send it no entries, and take neither its votes nor its entries. That follows from the view alone, so a waiver undoes it, which an eviction would not have allowed. `the_others_take_no_call_from_a_stolen_node_that_cannot_be_evicted` checks the calls.

**Access keys can be rotated beside it.** A rotation was refused until the eviction, though the node can ask for no new secret. The step `shut-out` still waits, since ending it at the lock-out would take away the waiver by which an operator gets at that node's last copies. So the successors count as stolen when it ends, and need a second rotation. `test_access_keys_are_rotated_beside_a_stolen_node_that_cannot_be_evicted` checks it.
