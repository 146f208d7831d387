# The suggested delivery left files that the node could not read

External script: `deploy-suggested_delivery_locks_out_nodes`. Found by a model-run test of deployments.

**How it showed.** The command that `pki` printed ran `join` as root. Key nodes then could not read their admins, and no node started again.

**Cause.** The printed command lacked the manual's `runuser`, and `join` makes files that only their maker can read.

**Fix.** `pki`, `admin-token`, `init` and `node add` print the manual's commands. `join` refuses to run as root in another user's folder, before it writes anything.

**Left.** `backup restore` has no such check.

**Tests.** `root_does_not_join_in_the_folder_of_another_user` is new with the check, and `a_token_from_the_midst_of_a_change_of_ca_updates_a_host_but_admits_no_other` reads the printed command. The script held. Each test fails with its part of the fix switched off, and passes with it. The first calls the check itself, and does not run `join`.
