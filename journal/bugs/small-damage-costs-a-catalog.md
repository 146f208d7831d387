# Damage to one small file cost a node's catalog, and was found only at a start

What the fixes for rot in [the catalog](rot-in-catalog.md) and in [the Raft log](rot-in-the-raft-log.md) left; found by reading them, then shown on real processes.

**How it showed.** On each of three running nodes, `catalog.mark` or `manifest` was damaged, or the Raft log's file deleted. All stayed settled. After a crash of all three, each gave up its catalog.

**Cause.** Only a start read the first two. The log's check took a missing file for one that was just replaced.
The same held for a deleted run or `member` and for control's `state`. A bad block of headers or ledgers cost the catalog even while the node ran.

**Fix.** A running node checks all that a start needs every few seconds, past the page cache, and writes it again from memory. For that, a run keeps its blocks of headers and ledgers
in memory beside its index. Sealed rows open beside a damaged mark, since they have no journal that could end early. `owner`, `sealed` and `fences` need no check: a start does without them.

**Not taken.** Replacing only the replicas with rows in a bad block of headers. One block has the headers of many ranges, and nothing else says which rows are whose.

**Cost.** Up to 256 KiB a second of direct reads, a cached read of `member` with each renewal, and the compressed headers and ledgers of each run in memory.

**Limit.** Damage to those parts while a node is down still makes it a new incarnation, as a lost disk does.

**Tests.** `rot_in_the_manifest_and_the_mark_is_gone_before_the_next_start`, `a_bad_block_of_ledgers_or_headers_is_written_again_from_memory`,
`runs_that_are_deleted_while_their_node_runs_are_written_again`, `rot_in_every_voters_checkpoint_is_mended_before_a_power_cut_finds_it`,
`a_mark_that_is_deleted_while_its_node_runs_is_back_after_a_renewal` and a third case of `rot_in_the_log_of_a_running_node_is_mended_before_a_power_cut_finds_it`.
Seen to fail with the fix switched off, and to pass with it. The test on real processes then passed for all three files, and was removed.

**Expected failure.** `a_bad_block_of_ledgers_or_headers_that_a_start_finds_does_not_cost_the_catalog` shows the limit.
