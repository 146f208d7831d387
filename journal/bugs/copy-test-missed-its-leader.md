# A test of copied voters failed one run in thirty

Found by a run of all tests. It has no script, and the product was right.

**How it showed.** `a_key_voter_votes_again_once_its_copy_is_gone` failed 18 of 600 runs with "no leader".

**Cause.** In each of 28 failures that were looked at, the original had recovered and won the election. The harness looked for a leader only among the nodes that it lists, and the original is not one.

**Fix.** The test commits through whichever of the three leads, within the same time. It then passed 2,000 of 2,000 runs, and a model that had not written it found it as strict as before.
