# What a certificate is worth to a node that is no member

**Problem.** Certificates last five years and there is no revocation list. Calls were already refused to an evicted node unless they opted in.
Reading those that opt in showed four ways around that. None was tried against the old code on real processes.

| Way | Now |
|---|---|
| An evicted storage node registers, says that it has erased its disk, and is a member that may unwrap. Only a drain kept it out | Any operator's eviction keeps it out until `node resume`. That also removed the guess at whether it was evicted while running |
| Raft follows any sender with a higher term, so a former voter could overwrite control, or a former storage node a range | A replica hears an evicted node only while that is still one of its voters |
| A former key node may have kept the credential key, and could watch the view for the salts of later access keys | It gets no view |
| The certificate of a node that never started could unwrap, without showing in `node list`, and so could not be evicted | It must register first, which is audited |

Raft does not refuse nodes that have never joined. A voter with an old view would then refuse a new leader, from which alone it can get a newer one.

A node that the cluster evicted for its silence still rejoins by itself, since a minority of failures must need no operator.

**Join tokens.** They carry the time after which `join` refuses them. That stops the likely accident, an old token that reinstalls a withdrawn admin or CA.
It does not stop a thief. Two designs would, and were not built:

| Option | Why not |
|---|---|
| The token buys a certificate from the key nodes | The CA's key would be [on a server](ca-stays-offline.md) |
| The host makes its key, and the operator signs a request | Two trips to each host, and `nodes/NAME/` could no longer be copied |
