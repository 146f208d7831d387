# Key voters that went back to before the end of `trust_syncs` acted on it

Found by reading.

**How it showed.** The setting was turned off, two of three voters got images from before that, and the third died. The two went on unasked, and so undid what only the third had.

**Cause.** Each voter read the setting from its own log alone.

**Fix.** Before it excuses a silent voter, a voter asks every node for the setting in its stored view, and the newest view decides. Most storage nodes must answer, and none may know of a voter that the log lacks.

**Cost.** With half of the storage nodes down, control waits for `node abandon` even under `trust_syncs`.

**Left.** If the setting was turned off while most storage nodes were down, those that stored it may all be silent.

**Test.** `a_majority_that_went_back_to_trusted_syncs_elects_no_leader_by_them` fails without the fix.

**Expected failure.** `voters_do_not_go_back_to_trusted_syncs_that_most_storage_nodes_last_saw` shows what is left, in the simulation.
