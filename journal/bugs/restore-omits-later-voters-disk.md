# A certificate omitted the former disk of a voter that the backup lacked

Found by a model-run test of the operator's tools, on real processes. The comparison of restored states then found two more causes.

**How it showed.** The voter started before the storage nodes, as the manual says. Certificates listed every voter's former disk but its own, which had the destroyed key.

**Cause.** It joined as a new node, and the later view's entry was only taken for unknown nodes. It lost its spent tokens and its need of a KMS in the same way. Also, a node that was evicted twice kept the first date, and a key that an earlier restore had recalled counted as younger than it was.

**Fix.** `take_record` notes all three for a voter, whenever it started. The view has the date of a node's last eviction, and the age of a recalled key. A new incarnation alone missed a second eviction in one of 50 seeds, so only views of format 7 go by that.

**Cost.** After a restore from format 7, a certificate may list an evicted node that only restarted since the backup.

**Test.** `rule_14_a_restore_is_as_strict_as_the_lost_control`.
