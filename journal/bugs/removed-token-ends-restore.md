# A removed token ended a restore, and stayed admin

External script: `repro/open/limits-removed_token_ends_restore_and_stays_admin`. Found by a model-run test of the known limits.

**How it showed.** A token that was removed after the backup gave up the disks that knew of its removal. It was then a full admin, and made a token and an access key that outlasted it. In another test it abandoned a key voter.

**Cause.** While control waited for the disks, any token that both the backup and a key node's file had could give the orders that end the wait.

**Fix.** `backup restore --control` records the token that it is run with, as it did for old backups. Until the wait has ended, the admin API, the state machine and the orders that need no leader refuse every other.

**Cost.** That command now needs `--config`, and other tokens cannot see the status meanwhile. If the restorer's token expires or proves removed while a lost disk is awaited, the restore must be done again.

**Test.** `a_token_that_may_have_been_withdrawn_does_nothing_during_a_restore`.

**The second fix.** If the restorer gave up every disk that knew of a removal, the token worked again. The folder now [keeps the hashes that it removed](delivery-withdraws-no-token.md). Fresh hosts get them with their join tokens, and `backup restore` also reads the folder if the admin config is in it. The restored state has those tokens withdrawn. A key node that has the line also refuses the token while a control that lost the end of its log waits for the disks.
`test_a_token_stays_removed_though_a_restore_gives_up_the_disks_that_knew` shows it.

**The third fix.** A token that was removed through the API alone is in no folder, and the disks that knew may be given up. We had thought that nothing could mend that. Control now withdraws every token but the restorer's if it gives up a disk that has not answered. Doing so only when most disks are given up was not taken, since one disk may be the only one that was up. It costs adding those tokens again. That case of the test now passes, and so does `giving_up_a_disk_withdraws_every_token_but_the_restorers`.

**The fourth fix.** That spared tokens which were added after the backup. Control now also withdraws those that a later view names, and `backup restore` tells it of those in the voter's file. `admin-token add` takes a withdrawn name again, which it had refused because the folder still listed it. The tests are `giving_up_a_disk_withdraws_a_token_that_was_added_since_the_backup` and `test_a_token_that_only_a_given_up_disk_knew_is_withdrawn_and_can_be_added_again`.
