# Certificates said that a drained voter had not confirmed its erasure

Found by a model-run test of the operator's tools.

**How it showed.** The audit had its `keys-erased`, so an auditor could not tell it from a voter that died with the keys.

**Cause.** Control wrote the audit entry, and kept no record.

**Fix.** From format 4 it also commits `DiskErased`, after which later certificates leave that disk out.

**Cost.** A voter that left before format 4 is still listed.

**Test.** `a_key_node_that_has_left_is_named_only_until_it_has_erased_its_keys`. It fails without the fix and passes with it, and the case that showed the bug holds on real processes.
