# A waiver changed facts, and had no scope

Model-run tests of the runbook found the first six, and a reading of the code found the rest.

**How it showed.**

1. After a waiver of `shut-out`, a second report of the same node said "The theft is contained", and revoked nothing.
2. After that waiver the node counted as never stolen. It got no addendum, and the cluster's folder issued it a new identity.
3. A waiver of `access-keys` in one incident ended that step in another, and no key was at risk any more.
4. If one tenant's keys were kept, the step did not open again for secrets that a stolen token could show later.
5. A certificate took the word of a stolen node that was still a member, and the voters signed a stolen node's erasure.
6. A storage node's incident closed while every copy was under the data keys that it could fetch.
7. A node that was evicted for its silence after the waiver rejoined by saying that it had erased its disk.
8. Once waivers had closed an incident, a routine job certified a stolen key with "No leak was reported".

A token that is limited to a tenant also exported evidence with no word of any theft.

**Cause.** `Theft` read a waiver as the word that no thief had the node or the tokens. The waiver of `access-keys` was the order `access-key waive --all`. Each place that takes a disk's word asked about thefts in its own way, or not at all.

**Fix.** From format 8 a waiver only records its step's end. Only an admin's `node resume` ends a theft, and the audit says so. One function, `is_word_void`, guards readmission, erasures and certificates. A storage node's incident has the step `data-keys`. [The design](../incidents.md#what-a-waiver-means) has the options.

**Cost.** One more step to do or waive. After a waiver of `access-keys`, `status` shows the keys as at risk until a second order keeps them. The rise to format 8 marks a node as stolen again whose `shut-out` was waived, though it may be back.

**Tests.** `whatever_was_reported_stays_stolen_until_an_order_says_otherwise`. Its twin, `the_thief_finds_each_fault_of_format_7`, runs the same model on the old rules, and demands all ten kinds of finding. `a_node_stays_stolen_after_a_waiver_and_a_tenants_own_export_says_so` runs on processes.

The script for a stolen node and a restore closed its incident with `incident waive s3-ca ca access-keys sealing-keys`. It now waives `data-keys` too.
