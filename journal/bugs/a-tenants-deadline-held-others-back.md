# A tenant's deadline held the others back

A responder that was limited to one tenant could give `reprotect --deadline 1s`. The earliest deadline goes first even once it has passed, so that job went before every other. On three nodes with slow disks it rewrote 87 MiB in 30 s, while a job that an admin had made urgent rewrote 13.

A deadline shares out the whole cluster's disks, so the API refuses one from a token that is limited to a tenant. `a_tenant_answers_its_own_leak_and_learns_nothing_of_another` checks that.
