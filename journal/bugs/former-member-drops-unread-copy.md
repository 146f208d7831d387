# A former member dropped an intact copy that it failed to read

**Found by** a model-run test of the promises.

**How it showed.** A chunk had two copies. One holder's reads failed while the other was down, and the group moved on without the chunk. The other came back for a moment, and the first dropped its copy. One lost disk then cost 12 to 18 of 60 acknowledged objects.

**Cause.** A copy that was marked as damaged went once `needed` witnesses had read theirs, where a sound one needs `safe`. But a failed read marks a copy too.

**Fix.** The weaker rule holds only for a copy that is read again and has wrong bytes. Any other goes by the rule for a sound one, [in one function](../dropping-copies.md).

**Cost.** A former member with a bad block keeps that copy until the chunk is safe. It reads each such copy once more, and makes its offer even if all its copies are marked.

**Tests.** `rule_10_a_former_member_keeps_a_copy_that_it_fails_to_read_beside_one_other`, and `rule_10_a_former_member_keeps_a_shard_that_it_fails_to_read_until_the_chunk_is_safe`.
