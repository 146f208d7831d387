# What one stolen identity or token can do

**Problem.** Any key node's identity could sign a certificate of destruction, even an evicted one's. A join token's expiry
was a field that its holder could edit.

An auditor has only the CA, so a list of voters inside the certificate proves nothing: a forger lists itself alone. Whatever
must bind a thief has to come from the CA. So the CA writes *terms* into an identity: how many voters must sign, whether the
holder is one, and for a token the time by which a new node must first start.

| Option | Why not |
|---|---|
| A signing key that each host makes for itself | The identity would have to vouch for it, so its thief could vouch for another |
| Further signatures beside `signature` | Scripts that compare or check `del(.signature)` would break. They are inside it instead |
| Identities made on the host, from a signing request | The only way to make a token worthless once used, and to keep private keys on their hosts. It needs a second exchange with the CA, which `node token | ssh join` lacks. Not built |

**One host for each token.** Control could not tell a thief with a used token from the real node with a new disk. So `join` writes a random
number into the identity's file, outside the data directory and in no token, and control remembers it with the token's deadline. A renewed
identity is shown only at the next start, long after its deadline, so a known host is never refused for that.

**Left open then.** The identities of two evicted voters of three still made a valid certificate, which [attestations](bugs/evicted-nodes-keep-some-trust.md) now refuse.
A token's identity was good for calls between nodes without a start, which [host keys](host-keys.md) have ended.
