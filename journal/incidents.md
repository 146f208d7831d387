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

## What a waiver means
In format 7 a waiver also said "this was never taken", since that is one reason to give it. But operators waive for other reasons too, such as a node that is unplugged and cannot be evicted yet. [Eight faults](bugs/waivers-change-facts.md) followed. From format 8 a waiver changes no fact.

| Question | Option | Verdict |
|---|---|---|
| Who says that a node is back? | A new order | `node resume` already said it after a closed incident |
| | `node resume`, only once the incident has closed | A key node that stays a member could never get the identity that the step `ca` needs |
| | `node resume`, also once `shut-out` is waived | Chosen |
| Does a waiver of `access-keys` keep the keys? | Yes, unless another incident awaits that step | It would still hide the risk from an earlier `reprotect --all`, or a closed incident |
| | Never | Chosen. `access-key waive` is the order about the keys |
| May a job end on a stolen member's report? | No | With three storage nodes no leaked key could be destroyed until a fourth came |
| | Yes, and the certificate lists that disk | Chosen |
| Who rewrites the data after a storage node's theft? | The cluster | The command has promised only an eviction, and the thief keeps the stolen copies either way |
| | The operator, as the step `data-keys` | Chosen |

The check is a model of the thief beside control's random commands. The transcript's own mix seldom reports a theft, so the model draws more orders about incidents. Format 7 keeps its rules for replay, which lets CI show that the model still finds each kind of fault. On format 8, one seed of 600 had a finding, and the fault was the model's: it forgot that an admin had kept a secret which a stolen token had shown.

## The CA for S3
Clients trusted `ca.pem`, so a new CA for the nodes broke them all.

| Option | Verdict |
|---|---|
| A second root, and clients must change files | Breaks every program that follows the manual, on new clusters |
| Both roots in `ca.pem` | Nodes would trust the second, and clients would hold the first |
| A second root, which the nodes' CA also signs | Chosen. The chain verifies against either file, in rustls and in OpenSSL |

A stolen storage node has a certificate from that root. The link to each new CA for the nodes is public, so the root must be replaced first. That is why the step `s3-ca` comes before `ca`. An existing cluster's CA allows no CA below it, so such a cluster goes on as before.

## Times
A release build from before the changes below, on eight cores, with 3,000 empty tenants, five storage nodes and three key nodes. One run each. A stolen node was killed just before its report.

| Command | Seconds |
|---|---|
| `key list`, `key rekey`, `tenant suspend`, `resume` and `max-retention`, `access-key rotate`, each for one tenant | 0.06 to 0.13 |
| For all tenants: `tenant suspend` and `resume`, a standing order, `access-key overlaps` and `successors` | 0.07 to 0.12 |
| `access-key rotate --all` | 0.3 and 0.4 |
| `key rekey --all`, to the last certificate | 1.7 |
| `incident show`, `list` and `waive`, `status`, `certificate disk-stolen --all` | 0.05 to 0.14 |
| `incident open --backup` | 2.4 |
| `incident open --storage-node` | 4.9 |
| `incident open --key-node`, beside 6,000 certificates with an addendum each | 15.4 |
| `pki attest` just afterwards | 9.5 |

An unoptimised build had taken 25.7 s for a key node, and we did not know why. A dead node's lease takes about 5 s to run out. The rest is the attestation, which comes after the theft is contained, and the command now says so. It checked every signature on one core. The client also kept only one idle connection, so concurrent calls often began with a handshake.

We mended both, and did not time them apart. With an unoptimised client, release servers, and 3,000 certificates with their addenda, `pki attest` went from 7.3, 7.8 and 8.8 s to 4.4, 4.4 and 4.2 s. It still fetches again each certificate that has an addendum.

## Under faults
The fault run reports storage nodes and key nodes as stolen, dead or alive. A key node's incident revokes every tenant's key, which would spoil the checks of a paused job or a cancelled destruction. So that fault needs `--reprotect-all`, and takes the jobs' turn. Seven rounds with 21 thefts, beside kills, partitions, empty disks and a restore, found nothing.
