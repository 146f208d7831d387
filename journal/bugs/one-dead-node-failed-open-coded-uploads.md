# One dead node failed open uploads under 4+2

A survey reads only committed rows, so a write that was open meanwhile confirms its own chunks before it commits. That check asked for `safe` seats, which under 4+2 is all six. We began three uploads, ran a job, killed one node of eight and ended the uploads. Each got 503 after 11 s. Under 3+3 it took two dead members.

`safe` seats had synced each chunk already. A silent one lacks its shard only if its own disk has failed, and it is not settled until it has compared. So the write commits if every seat that answers has its shard, and those bear one more loss, as two copies do. Counting deputies would have helped only after an eviction had begun. A survey of committed rows still needs `safe` seats.

`an_open_write_commits_beside_dead_members_while_its_shards_bear_one_more_loss` checks both codes.

**Two dead members.** Under 4+2 those still gave 503, since four shards bear no further loss. To commit them would have weakened rule 4. So once the check has failed for 10 s, the gateway reads each such chunk and writes it anew, to whatever group is whole, and commits once more. The same serves a chunk with one copy left. Test: `an_upload_that_a_survey_missed_ends_beside_two_dead_members`.
