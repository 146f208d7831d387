# Suspicions about orders, evidence and dates

Those that were real have files of their own: [a refused destruction](bugs/refused-destruction-applies-late.md), [counting twice](bugs/certificate-counts-twice.md),
[a dropped certificate](bugs/certificate-dropped-before-issue.md) and [archived reads](bugs/archived-read-shown-as-unread.md). The rest were settled by reading.

| Suspicion | Finding |
|---|---|
| Other orders apply late, or again after 4,096 others | True, as the manual's limit says. A refused drain or eviction is checked anew when it arrives. An order that names no tenant has no list in which to find a later one |
| Control drops old certificates | It keeps a tenant's last 100, or fewer past two million reports, as the manual says, and never its newest. The audit keeps each destruction |
| `read` misses reads from a gateway's cache | Those use no key. The field says that the custodian opened the version, and the manual says so |
| A clock is ahead as the format rises to 4 | A scheduled destruction then keeps only the wait that this clock leaves, though the wall clock must still reach its date. Format 3 trusted that clock wholly. Trusting the steady clock instead put such orders off by all earlier downtime |
| A clock is ahead at a write under default retention | The retention is longer, as the manual says. No node can tell such a clock from a right one after an outage, and to shorten it could lose data |
| Nothing names the access keys that a leaked credential key yields | All that were made before `reprotect --all` are. The manual said so, and now the command does too. Revoking them unasked would stop every client |
| A lost chunk under `COMPLIANCE` keeps a leaked key alive | True, and in the runbook. It takes the loss of all three copies. The key stays revoked, and a disk that returns needs it to bring the held version back |
