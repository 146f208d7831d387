# A restore forgot the rules' lead, and a `Date` rule deleted early

Found by a model-run test of the fix for [rules that acted early](rule-acts-early-after-fast-founding.md). It has no script in `repro/`.

**How it showed.** A cluster was founded under clocks 30 hours ahead, backed up, and corrected. All key nodes were restored from that backup, and the machines booted with the fast clocks again. An object was gone 24 hours before its `Date`.

**Cause.** The restored control kept the backup's leads, although the storage nodes' views had the later one.

**Fix.** It takes the greater of its own lead for rules and that of a later view. A storage node's word can thus only delay a delete. The leads of credentials are still not taken, since a greater one would lengthen a credential's life.

**Cost.** A restore does not undo [the delay after a spell of slow clocks](slow-clocks-delay-date-rules.md).

**Test.** `a_restore_takes_the_greater_lead_of_rules`.
