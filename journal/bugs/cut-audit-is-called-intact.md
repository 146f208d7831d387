# Cut audit is called intact

A model-run test of the known limits found it, with `repro/open/limits-audit_cut_while_stopped_is_called_intact`.

**How it showed.** An audit that was cut short on stopped voters is called intact, if no other voter has the entries.

**The cause.** `chain-ends` shows the cut, but `note_fetched` overwrites it once the voter is level with its peers.

**The fix.** A voter that still lacks entries which its proof names goes on only if complete voters vouch that those were never committed, or on an operator's `skip-recovery` or `abandon`. After such an order it writes `audit-loss`. A stored proof counts for this whichever start wrote it, so a power cut during the wait hides nothing. A new data directory owes nothing, or a restore on the same machine would wait. A record of losses in control, with an order of its own, was rejected: the wait already stops listings, verification and certificates.

**The cost.** If most voters lose `audit/` entries that no other has, certificates wait for an order.

**The test.** `test_an_audit_that_was_cut_on_stopped_voters_is_not_intact`, `entries_that_all_their_holders_have_lost_are_given_up_only_by_an_order` and `a_lost_entry_that_was_never_committed_needs_no_order`.

**Without a proof.** A loss still passed after a power cut, or with `chain-ends` deleted. From format 8 each voter tells control its chains' lengths once a second, and gets them back at its next start on that disk. They count as a stored proof does. Having `audit verify` compare them was rejected, as no order could then accept the loss. It costs a voter up to one more renewal a second, and leaves the last second. `test_an_audit_that_was_cut_is_not_intact_though_no_proof_names_its_ends` shows both cases.
