# Copies, a code and a dead node on 150 machines

**Questions.** Each needs 150 disks and hosts of their own.

1. How long is an aged cluster's first job, with copies and with 3+3, and what is clients' p99 beside the floor's?
2. Does that hold with uniform keys?
3. How much longer is a job in which a node dies for good?
