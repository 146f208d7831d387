# Root keys under a KMS or HSM

**Problem.** A root key was a plain file, so a copy of a key node's host yielded every tenant key.

| Option | Why not, or why |
|---|---|
| Load a PKCS #11 module | A vendor's code would run beside every key, a call that hangs could not be ended, and each cloud's KMS would still need a client |
| Have the KMS seal each tenant key | A revocation makes a key, and would wait for the KMS |
| **Two programs that wrap and unwrap the root key** | Chosen. Any KMS with a command fits, and a hang is ended with its process group |

Only the last was built. It has run only with SoftHSM 2.6.1 and OpenSC 0.23, so the manual has no other recipe.

- A node checks its root key file every minute. It compares the wrapped bytes with those that it unwrapped, so that needs no KMS.
- A rotation calls the KMS before it touches the file. A call to the file that takes 30 s makes the node vouch for no key, and a slow KMS must not do that.
- Adopting a KMS is a rotation, since the plain key may be in a snapshot. A start begins it unasked. Otherwise a node with a `[kms]` table could run on with a plain key.
  That rotation is logged but not audited, since control may not run yet.
- Leaving takes `leave = true`. The first thought was a table without `wrap`, but then a forgotten line would put the key on the disk.
- A start whose KMS is down fails, and does not wait. The message then reaches whoever started the node, and systemd tries again.
- Three nodes that share a SoftHSM token failed a rotation now and then, with "No slot with token". Of 150 calls, six at a time, 31 failed. With a lock in the recipe, 0 did.
