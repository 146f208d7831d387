# The fault run wanted an erased voter on later certificates

Found by the fault run with `--upgrade` from 7524ba6, seed 994219, on e10d110. The product was right.

**How it showed.** `BadEvidence`, twice: a certificate left out key-2.

**Cause.** That voter was replaced while it ran. It erased its keys and told control five seconds before the first of those revocations, and so owed no report.
The check knew that only of evicted storage nodes, and went by the nodes that the run still listed when the job began.

**Fix.** A replaced key node may be left out if the audit has its `keys-erased` from before the certificate. One that died before its eviction must still be listed.

**What failed on the way.** The check first went by the node's log. A model that had not written it agreed that the old check was wrong, found this one too loose, and proposed the audit.
