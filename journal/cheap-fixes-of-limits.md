# Which limits got a cheap fix

Forty-one known issues need more faults than are promised, or have had a real attempt. A fix was taken if it was cheap, ended a silent loss or a wrong answer, and removed no documented option.

## Taken

- A rebuild [names the merge that it undoes](bugs/rebuild-undoes-a-merge.md).
- An old admin config [sends no token to a lone key node](bugs/admin-token-goes-to-evicted-key-node.md).
- `node evict` advises a new CA.
- A job's p99 is [labelled as an estimate](bugs/assumed-p99-shown-as-measured.md).
- The page [counts an exposure list](bugs/page-exposure-differs.md) against its certificate.

## Left

| Limit | Why |
|---|---|
| A disk that goes back, a returning voter, `trust_syncs=false` exiting 3 | The fix is to delete `trust_syncs`, a documented setting. Abandonment and `skip-recovery` would still allow the first two |
| NOT ATTESTED exits 0 | The manual promises a check with `ca.pem` alone. Exit 3 would fail every such script on true certificates. The text and `"attested"` already say it |
| An evicted, cut-off node's refusals | Rewording the promise ends no loss, and would weaken it |
| A key's number reused, two leaders, lost orders | Every witness is gone, so nothing is left to ask |
| A dead storage node after an abandonment | The wait is what keeps the revocation safe, and the command exits 3 |
| A machine restored with its memory | The process cannot tell it from a pause |
| Spent token, removed token, lost revocation, unlisted version, newer backup on a voter that is down | No disk that the restore can read knows better. Automatic backups shorten the window |
| An evicted node's trust | Only a new CA ends an identity that is checked offline |
| Forged copies | The forger already writes to the disks, and a fix needs state that outlasts restarts |
| A repeated signature | No node has a better time than most clocks |
| Mixed versioning, two members that take no calls | A fix was built for each, and failed |
| A late order | Any order without an answer may apply. A larger table only moves the bound |
| A key's last use | The list says `unknown`, which is true. An exact time would cost a commit for each request |
| Another cluster's volume | With its root key, the folder is sound by every check that needs no cluster |
| A cut audit | No copy and no proof of the lost entries is left |
| A download in the connection's buffers | The server cannot see when a client reads its own buffer |
| A merging range, founding, a second reboot, reads without the audit | They refuse or wait, and give no wrong answer |
| Full copy-on-write volume, reserve taken, disk quota | They lose nothing, and a volume of Keyfall's own avoids them |
| Catalog damage, a segment without a footer | Peers refill the node. Mending in place is not cheap |
| The cap on write-offs, a late erasure | The operator is told, and the certificate errs toward outstanding. The first needs a mark in the catalog |
| A quota that is passed | A hard quota would put a count in each write's way |
