# A leader of control without a lease sent no events

External script: `repro/open/power-leader_without_lease_sends_no_events`. Found by a model-run test of failing disks.

**How it showed.** The syncs of the leader's superblock failed, while its log worked. It lost its lease and went on leading, and the webhook got nothing.

**Cause.** Only the leader sends events, and it gets the secret from its own node, which needs a lease. It handed over only if it limped.

**Fix.** It also hands over once it has been down or sick for 3 s, but only to a fit voter that has caught up. The wait spares a cluster whose voters get their leases back one after another.

**Test.** `a_leader_without_a_lease_hands_over_unless_no_voter_has_one`.
