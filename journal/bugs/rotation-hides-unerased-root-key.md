# A failed rotation hid an unerased root key

A model-run test of the operator's tools found it. It has no script in `repro/`.

**How it showed.** With one key node down, `root-key rotate` did not say that another's old key was not erased. The advised repeat exited 0.

**The cause.** The command ended at its first complaint.

**The fix.** It reports both.

**The cost.** None.

**The test.** `test_a_rotation_that_fails_elsewhere_still_names_an_unerased_root_key`.
