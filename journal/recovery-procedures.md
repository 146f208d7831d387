# Ways out that the manual lacked

**Problem.** The fault run failed three rounds, and an independent walk through the manual's procedures found dead ends.

| Seen | Options | Chosen, and why |
|---|---|---|
| Round 284172: a key node of 0.1.0 signed alone, under a renewed identity that asked for two signatures | Refuse `pki renew` in mid-upgrade; keep the old terms | The second. `node token` and `node add` issue identities too, and expired ones must be renewable with the cluster down. The old identities sign alone anyway |
| Round 789570: a backup named a voter that had left, and founding waited for it | Found with a majority (fails once two have left); list the voters at each restore (two lists make two clusters); one node founds alone, on an order | The last. Only the operator knows that the silent voter has no state, and `skip-recovery` already says so, audited |
| Two of three voters lost their disks. The only way on was to wipe the third and use an older backup | Rebuild the Raft group around the survivor; make a backup from its files | The second. The survivor may be behind, and a restore already makes that safe: numbers jump, and storage nodes tell of later keys. It applies the whole log, whose last entries may never have been committed |
| After a restore, two nodes on empty directories counted as heard, so a key's number could be used twice | Skip numbers (they would count as destroyed); wait for those disks | The second, with `node resume` to give a disk up |
| No command gave a moved node a certificate, and configs kept the voters' old addresses | Have a delivery rewrite the config; append the new address | The second, since operators edit configs. A node already tries each address |

**Weakness.** Founding alone rests on the operator's word that the silent voters have no state. If most of them return with their disks, there are two controls.

## A revocation of 7.3 s

I first took round 199633 for load. The timeline showed otherwise. The order waited for a killed node's lease, and the key node that served the command froze
meanwhile. The command noticed after 2 s and a timeout of 5 s. It now asks another key node after two seconds at most, and still takes the first one's answer.
The repeated order would then have waited for the frozen node's lease, since it fenced at the newest revision of any tenant. It now waits for its own revocation.

The same steps by hand took 7.4, 7.3 and 7.3 s before, and 3.7, 4.8 and 4.9 s after.

If control's leader freezes while a revocation waits for another node, the two waits still add up.

## Calls to control

Every call gave a leader that answered probes two minutes, which only large orders need. A node's own calls now end within 20 s. An operator's keep two minutes.

## The steady clock of a new cluster

The first registration now raises the format, so no lease lacks the clock. `retention_start` keeps its case for a missing one, which a cluster in mid-upgrade needs.
