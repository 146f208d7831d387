# Limits with no fix

A model-run reading listed eight limits of the design, and asked why each stays. Three follow from what a node can know. The other five could be narrowed by another design, at the price named here. None of those designs was built or measured.

## What no design of ours can tell

**A power cut that one voter does not survive makes ranges or the cluster wait for `node abandon`.** Two histories leave the same bytes on every remaining disk: a plain power cut, and one in which a disk went back while the dead node has the only other copy of a write. A rule that goes on in the first loses the write in the second.
So only someone who knows more can end the wait: the operator, or `trust_syncs`. Two key voters that reboot at once beside a dead one are in the same position, since neither is left running as the other's witness. See [abandoning nodes](abandoning-nodes.md).

**A lease can outlast a revocation if a hypervisor stops both of a machine's clocks, or if clocks' rates differ by over 2%.** A revocation must return beside a silent node, so it waits for that node's lease to end. A node whose clocks all stood still has no sign that time has passed.
It could ask control before each request, but then every request would cost a call to a majority of the key voters, and it could still be stopped just after the answer. Or revocations could wait for every node, but then one dead node would keep a leaked key in use.
A wider margin than 2% only moves the limit. Destruction needs each disk's own report, so it does not depend on this. See [leases and fences](leases-and-fences.md), and the [fix for suspended machines](bugs/suspended-node-keeps-lease.md).

**Root on a running key node reads every live key, and root on every voter can rewrite the audit.** The node must have the keys in memory to unwrap with them, and root reads any memory and can replace the program. Only hardware that does each unwrap would help, and the design uses a software cipher.
Whoever holds every copy of a hash chain can make another. An attestation or an export that is kept elsewhere shows that afterwards, for the entries before it.
To keep keys out of swap, a node would have to lock all its memory, since they also pass through TLS buffers. Turning swap off does that for the whole machine. A flash device keeps overwritten blocks where no file system call reaches.

## What another design could narrow

**A write is acknowledged on two copies, so two disks that are lost at once can lose it.** That is a majority of its replicas, and the promise is for a minority. Waiting for all three would stop writes to a group whenever one node is slow or dead, and three lost disks would still lose the write.
Any placement has sets of three nodes whose loss takes a group. Fewer such sets make a loss rarer but larger, and make rebuilds slower: [three groups to a triple](few-triples.md) has the figures behind the 5% for eight of 150 nodes. More copies or erasure coding would be a new store.

**A restore of every key node loses the audit entries and certificates that are newer than the backup.** They were only on the disks that are gone. Storage nodes keep control's view, from which a restore recovers orders, but they do not keep the audit.
Giving it to them would put every tenant's audit on every storage node, which is trusted less, and add their syncs to each read under a revoked key. [Automatic backups](automatic-backups.md) shorten the span instead, and exported evidence outlasts the cluster.

**Any storage node's identity can read and write every tenant's objects.** Each node is a gateway for every tenant, checks clients' signatures itself, and repairs copies with no client present. So it must be able to do whatever a client can.
To narrow that, tenants would need nodes of their own, or each range and disk would have to check the client's signature again, which repair and lifecycle rules do not have.
The identities in the cluster's folder work on any host because that folder also has the CA's key, which can make any identity. See [host keys](host-keys.md).

**Sealing keys are never replaced, and a key node's files with its root key, or a backup with its key, yield them all.** They derive from one key, so that any backup can start any disk, however old. See [sealing](sealing.md).
To replace one, a node would have to rewrite its catalog, its log and the heads in every tenant's segments, and the old key would need a proof and a destruction of its own. That is a second kind of job. Sealing keys hide names and metadata, but no contents.

**Key nodes keep some object names in the clear, and a deleted tenant's certificate does not cover the access log.** Control routes by the ranges' bounds, so it must compare names. Blockers and the audit exist to name objects to the operator, and the audit's hashes and archives cover those bytes.
Encrypting them under the root key would hide them from a stolen disk, but is a new format for control's log, its checkpoints, the audit, its archives and backups. Under the tenant's key, a job or a deletion would make its own evidence unreadable.
A file of the access log mixes all tenants' records, so a deleted tenant's are removed in the background. To certify that, each deletion would also have to wait for a report from every node on those files.
