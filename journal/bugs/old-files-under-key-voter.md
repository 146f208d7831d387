# A running key voter did not notice that its files had gone back

Script: `t5core-old_files_under_key_voter_stay_settled.py`. Found by a model-run test of the core.

**How it showed.** After `cp -a` of an old copy over a running voter's directory, or once `audit/` was emptied, the voter stayed settled without its audit entries.

**Cause.** A renewal wrote its slot of `member` before it read the file, and so covered an old copy in the same inode. The audit compared the others' tips with those in its memory, and never with its files.

**Fix.** A renewal first reads `member`, and the node restarts as a new incarnation if the counter is lower than it has synced. Each round of fetching first checks the length of every chain's file.
A voter with a short or missing one is level with nobody, sets it aside as suspect, and fetches a copy that is as long. `audit verify` names that until `--repair`.

**Cost.** One more cached read for each renewal, and one open of each chain every 10 s.

**Tests.** `an_old_copy_that_is_written_in_place_is_noticed_and_stays` and `a_voter_whose_files_are_cut_or_removed_while_it_runs_is_behind_until_it_has_them_again` fail without the fix and pass with it.
