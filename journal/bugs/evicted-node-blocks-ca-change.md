# An evicted node that still answered kept the CA from being replaced

Found by a model-run test of the operator's tools.

**How it showed.** `pki renew --skip-down` exited 3, and advised bringing the stolen host its new files.

**Cause.** Only nodes that did not answer could be skipped.

**Fix.** A node that control calls evicted or being evicted, and that lacks the step, counts like one that does not answer.

**What failed on the way.** The test failed now and then: the evicted node restarted itself, and so loaded new files from the folder that it shared. It now has files of its own.

**Cost.** Each step asks for the list of nodes.

**Test.** `an_evicted_node_that_still_answers_does_not_keep_the_ca_from_being_replaced`. It fails without the fix and passes with it, and the case that showed the bug holds on real processes.
