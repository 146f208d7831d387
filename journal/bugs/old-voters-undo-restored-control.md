# Voters that were taken for lost took a restored control back

External script: `leads-old_voters_undo_refounded_control`.

**Found by** a model-run test of suspected bugs.

**How it showed.** Two voters hung, and the third was restored alone. When the two ran on, their state won: a revoked key was active again, and nothing could be read.

**Cause.** The restored replica had the id of the old one, so it took the old leader's Raft calls. Nothing told a node which control was the later.

**Fix.** Three parts (rule 14).
- A restored voter founds control with an incarnation drawn at random, so no call to an earlier replica reaches it.
- Each node's mark has the era of its control, and an earlier control does not register it.
- Voters ask each other for their eras twice a second. One that hears of a later era sets its state aside and exits, and joins at its next start.

**On the way.** An incarnation derived from the backup would be the same if one backup is restored twice, so the founders ask each other for theirs.

**Cost.** Those small calls. Old voters that reach each other and the operator, but no restored voter, still take orders, which no storage node obeys.

**Tests.** `voters_that_were_taken_for_lost_give_way_to_the_restored_control` and
`rule_14_no_disk_that_has_run_under_a_restored_control_starts_under_an_earlier_one`.
Seen to fail with the fix switched off, and to pass with it. The script holds.
