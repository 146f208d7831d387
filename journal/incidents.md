# One answer to a theft

## The problem
A tenant's key most likely leaks with a key node or a backup. Three pages gave three procedures. After an eviction and `reprotect --all`, `status` was clean while the old S3 secrets and the stolen identity still worked.

## The design
**The first step contains the theft.** That is the node's eviction, or the end of automatic backups under the stolen key. When it ends, control notes its revision and the version of the credential key. Whatever is no newer counts as stolen. So the other steps need no record of their work: each is a question about the state, such as "does any tenant have a live key from before that revision?" A new leader, a restore, and a job that the operator began by hand all get the same answer. A key that a restore has recalled counts as old, which may cost one job too many.

| Option | Verdict |
|---|---|
| A script in the command line | It dies with the terminal, and `status` knows nothing |
| A list of orders in control, each with its own progress | It needs its own rules for repeats and restores |
| Questions about the state, with each end recorded once | Chosen |

The incident is in the view, so storage nodes bring it back after a restore. A trial on real processes showed one gap: a restore from before the job brings the stolen keys back, revoked, while their step stayed done. `incident show` and `status` have that step as open until they are destroyed again. The record is not reopened, since that would begin another job for every tenant.

**Only the first step blocks others.** We considered refusing `access-key rotate` until the admin tokens and the CA are replaced. That would keep stolen S3 secrets working for the hours that a new CA takes. The list gives the order, and the operator may go ahead.

**The cluster rotates no access key by itself,** since that ends clients.

**A stolen storage node** gets no tenant's key, but any storage node may ask for any S3 secret. So all access keys count as stolen, and no job is begun.

**A stolen backup.** Control does not know which backups share a key. At first it refused only the stolen place. An operator who then forgot the other voters' places ended the step, while those voters went on writing new keys under the stolen key. Control now refuses voters at every place that it knew, unless the step is waived.

**Sealing keys are not replaced.** The step says that names stay exposed, and only a waiver ends it.

## The CA for S3
Clients trusted `ca.pem`, so a new CA for the nodes broke them all.

| Option | Verdict |
|---|---|
| A second root, and clients must change files | Breaks every program that follows the manual, on new clusters |
| Both roots in `ca.pem` | Nodes would trust the second, and clients would hold the first |
| A second root, which the nodes' CA also signs | Chosen. The chain verifies against either file, in rustls and in OpenSSL |

A stolen storage node has a certificate from that root. The link to each new CA for the nodes is public, so the root must be replaced first. That is why the step `s3-ca` comes before `ca`. An existing cluster's CA allows no CA below it, so such a cluster goes on as before.

## Times
An unoptimised build on a busy machine, with 3,000 empty tenants, four storage nodes, and one of three key nodes killed just before. One run.

| Command | Seconds |
|---|---|
| `incident open --key-node`, to the fence of every tenant and the attestation | 25.7 |
| From there to the last certificate | 3.8 |
| `incident show`, `status` | 0.1 each |

With one tenant, and the stolen node running as control's leader, `incident open` took 7 s. We did not find out where the 25.7 s go. They include the dead node's lease, and the signing of 3,000 earlier certificates for the attestation.
