# Two admins' restores founded two controls

Found by a model-run test of the promises, on real processes. It was never released.

**How it showed.** One voter was restored with one token, and two with another. After `skip-recovery` the first served alone, and the others never joined. A second `skip-recovery` founded another control, and the cluster stopped until every node was restarted.

**Cause.** A voter believed a host [without its voucher](../restored-hosts.md) that control runs only if most founders said so. One that has founded alone is never most.

**Fix.** It also believes that if most of the backup's storage nodes have a lease, which a stolen key node cannot fake alone. It then joins, and has nothing left to skip.

**Cost.** One more call, made only while such a host claims to run control. Before the storage nodes have started, a second `skip-recovery` still founds a second control, since that is the way past a stolen voter.

**Test.** `test_voters_of_another_restorer_join_a_control_that_serves`.
