# Cut audit is called intact

**This is open.** A model-run test of the known limits found it, with `repro/open/limits-audit_cut_while_stopped_is_called_intact`.

**How it shows.** An audit that was cut short on stopped voters is called intact, if no other voter has the entries.

**The cause, by reading.** `chain-ends` shows the cut, but `note_fetched` overwrites it once the voter is level with its peers.

**A proposed fix.** Compare it with what was fetched, and have `audit verify` name the loss. Nothing was tried yet.

**The test.** `test_an_audit_that_was_cut_on_stopped_voters_is_not_intact` is expected to fail.
