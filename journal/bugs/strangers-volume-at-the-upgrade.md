# At the upgrade, a stranger's `keys/` or `audit/` still passed for the node's own

It is what [the fix for volumes without a superblock](unlabelled-volume-passes-for-own.md) left. It had no script.

**How it showed.** The format 4 fixture was upgraded with these volumes.

| Volume | What happened |
|---|---|
| A peer's `keys/` without its key files | The certificate listed no disk, though the node's real volume had the destroyed key |
| A copy of a peer's `keys/`, both nodes having one root key | The same |
| Another cluster's `keys/` under the same root key, or its `audit/` | The node did not refuse it. By reading, it would have erased files there, and spread those chains to every voter |

**Cause.** Only the root key judged `keys/`, and nothing judged `audit/`. The earlier fix thought that no chain names its cluster.
But entries and key files name tenants, whose ids are 64 random bits, and a view never forgets a tenant.

**Fix.** Before it registers, a key node with such a volume reads a view from its own `control/`, or else from a voter.

| Evidence | Outcome |
|---|---|
| `keys/` names keys, and none of that view's | Refused |
| `keys/` has key files, and its stamp is two or more ahead of the data directory's note. A crash explains only one | Refused |
| `keys/` has no key file | It counts as swapped, as an empty folder does, so certificates list the former |
| Two nodes had one root key at the upgrade | Their files are equal byte for byte, so nothing can tell. Each stores that key's fingerprint, and reports it from format 5. Control lists both, except one that an operator vouched for |
| `audit/` names no tenant or archived chain of the view, and no chain that a running peer has | Refused |

A peer's `audit/` is still taken, and that is no fault. It has copies of the same chains, so it is at worst an old disk, and the voter is not settled until it has fetched the rest.

**Wrong guess.** That a chain is signed by its author. Only certificates are signed, and every voter has every author's chain.

**Not taken.**

- Listing every upgraded node. An ordinary upgrade would never again give a clean certificate for its keys.
- Asking peers for their root keys at the start. The earlier release has no such call, and the peer may be down.
- The files' times. Peers stamp within milliseconds of each other, and no proof may trust a clock.

**Left.**

- A shared root key goes unnoticed until the format rises, and for good if the other node left or changed its root key before its own upgrade. The stamps must also be equal or one apart.
  The volume is then in effect an exact copy, and from format 5 the certificate's sentence on exact copies names this case. A certificate of format 4 must keep the earlier release's words, so the commands that show or verify it add the sentence, marked as unsigned.
- Another cluster's `audit/` passes if neither cluster has ever had a tenant and no other key node serves.
- A node's own volume can be refused: after two crashes within a stamp, or if only the data directory went back. The message says how to vouch for it.

**Tests.** In `old_formats/strangers.rs`. All five failed on the code before the fix: two with a certificate that listed nothing, and three because the node did not refuse.
The last of them also upgrades with two voters' `audit/` exchanged, and gets a clean certificate.

**Expected failure.** `test_a_certificate_of_format_4_lists_a_volume_that_a_peers_replaced` shows what is left.

**Why the rest has no fix.** Two nodes with one root key have equal key files, and a certificate of format 4 must have the earlier release's words, since its voters sign it too. A root key that was replaced before the upgrade has left no trace.
The audits of two clusters that never had a tenant name nothing that is either's own. A stamp that is two ahead is just what a peer's volume shows, so to take it would trade a refusal with a way out for a false certificate.

**Expected failure.** `test_a_key_node_takes_its_own_keys_though_two_crashes_left_their_stamps_unnoted` shows the refusal of a node's own volume. It causes no crashes, but gives the node a note that is two behind its stamp, which is what they leave.
