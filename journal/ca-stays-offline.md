# The CA's key is on no server

**Problem.** A node must be able to join by token, and whatever leaked a tenant key may have leaked everything else on a key node.

| Option | Verdict |
|---|---|
| Key nodes hold the CA's key, and a short token buys a certificate | Reasoned against, not built. Whoever takes one key node could mint custodian and key-node identities for good. It also needs a listener for callers with no certificate |
| The operator's folder holds the CA, and the token is the node's config and identity | Chosen. `init` and `node add` work with the cluster down, and the same token delivers renewed certificates and admins |

**The price.** Tokens are a few kilobytes, and hold private keys, so their expiry binds `join` but no thief ([outsiders](outsiders.md)). Node ids are allocated in `cluster.toml`, so there must be only one
copy of that folder in use. A key node's root key is not in its token: `join` makes it on the host.

**No revocation lists.** A leaked identity is shut out by replacing the CA in three steps. Each step asks every node's `/healthz` first, because
taking one early splits the cluster. Session resumption is off, and a reload re-checks open connections, or an old certificate would outlive its CA.

**Admin tokens** are hashes in a file on each key node, not in control's state. `node skip-recovery` must be authenticated exactly when control has no leader.

**A wrong guess.** I assumed that rcgen's default key is P-256. It signed with SHA-384, and every certificate failed our own check, so the curve is now named.
