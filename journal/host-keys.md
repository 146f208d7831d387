# Making a join token worthless once it is spent

**Problem.** A token travels through pipes, mail and shell histories, and holds a node's certificate with its private key.
[Binding it to one host](signers-and-tokens.md) stopped a second start, but no other call.

| Option | Why not |
|---|---|
| A signing request to the CA | `node token \| ssh join` has no way back, and no server has the CA's key |
| Control as a second CA | A key node could then add nodes, and a restore or a founding would need that key before control runs |
| The token's key signs a certificate for the host's key | TLS refuses such a chain under our CAs, each renewal would change the pin, and the earlier release could not connect |
| **A host key that signs each connection, beside the certificate** | Chosen |

`join`, or else the node's first start, makes an Ed25519 key. After the TLS handshake each end signs that connection's exported keying material.
Control keeps a *pin* for each node in the view. Certificates, their renewal and the CA's replacement know nothing of it, and the earlier
release ignores the file. It costs one signature and one check at each end of a new connection, and a lookup for each call from a token's identity.
A pin has at most 36 bytes with one token, so 36 KB for 1,000 nodes, and a restart does not change it.

**The first design refused every key but the pinned one.** On paper it locked the cluster out in three ways: a voter on a new host needs a leader to be pinned,
and the leader may need its vote; a restored control has the pins of its backup; and a voter that was away has old pins. All three are a stale pin.
So a pin refuses only what it *knows* to be spent: a token that it lists as used, or one that had expired when the pin was last known to be current.
That time is control's, from the node's last lease, so no local clock can lock a node out. After a restore it is the time of the pin itself.
An identity from the operator's folder was in no token, and passes. It is as secret as the CA's key, which lies beside it.

**Both ends check.** A node does not call a host with a spent token either, or one that could take over an address would be sent keys and names.

**The host's number stays.** Control goes by it until the format has risen. It also lets a host that has lost only `host.key` be pinned again.

**Left.**

- An unused token is an identity until it expires. That is what it is for.
- Until it has a view, a storage node has only the pins on its disk, a voter those of its replica, and a key learner none. A restored control [has those of its backup](bugs/used-token-stays-an-identity.md).
- A node whose identity folder is read-only [derives its key](bugs/used-token-stays-an-identity.md) from its host's number.
- A voter's token can still sign a certificate of destruction, since an offline check has no pins. No [attestation](bugs/evicted-nodes-keep-some-trust.md) lists such a certificate.
