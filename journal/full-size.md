# What broke at full size, and where each stands

A full node has 800 GB in six million copies. These nine were found by reading 021fbf0 and by small experiments.

| What broke | Now | Shown by |
|---|---|---|
| Small tenants shrank every segment to a megabyte | [Inner footers](large-segments.md) | `segments_stay_large_and_the_unlisted_records_few_when_tenants_write_by_turns` |
| Compaction had no floor, and ate the sweep's | A class and a least share of its own. Garbage is dropped in one round for a node | `rule_12_a_deadline_raises_the_sweeps_share_and_compaction_does_not_eat_it`. It takes about 20 MB/s at the reference load |
| A backup outgrew one frame | It is sent in pieces, and certificates share the audit's heads | `a_backup_reads_one_state_in_pieces_while_it_changes` |
| Ranges never merged | Emptied ones do | `emptied_ranges_merge_and_keep_what_is_left_through_crashes` |
| An emptied node refilled alone | Its groups move to others, the endangered first | `a_slow_refill_is_spread_over_other_nodes_and_endangered_groups_go_first` |
| A dead node cost a job up to 33 minutes | Its groups move after a tenth of `evict_after`. **Revoked copies are still sent 16 to a round of key calls** | `a_job_has_a_dead_node_rebuilt_early_but_evicted_no_sooner`. On 20 machines a job with an eviction took 69 s, of which the sweeps took 35 |
| The deadline's floor left no time for the proof | It is the sweep's own, and aims at half the deadline | The second row's test, and `a_job_past_its_deadline_keeps_clients_fast` |
| Catalog lookups read the disk on async threads | They do so only while the whole catalog is in memory | By reading `look_up`. A cold catalog of 2 GB was not measured |
| A start took 12 s or more | One read for each file | `examples/start_speed`: 3.2 and 2.6 s for 6,009,000 copies in 39,000 files, on four cores, unoptimised, with the guest's caches dropped. Its footers are not sealed |

## The dry run's estimate

On five nodes of one machine, with a tenant of 2 GB and one of 150,000 objects of 200 bytes, one rate for both kinds was wrong three times in six.

| In this order | Estimate, s | Job, s |
|---|---|---|
| The large tenant, with no job timed yet | 4 | 8.3 |
| Again | 8 | 8.0 |
| The tiny objects | 5 | 1.4 |
| Both | 3 | 8.9 |
| The large one, with a limit | 21 | 21.1 |
| With the limit lifted | 14 | 8.4 |

The third and fourth took their rates from the other kind of job. The last took it from the tiny tenant's share of the fourth, since only the later of two jobs was marked as held back.
Bytes and copies now have a rate each, from the last job of their kind that ran alone. The first estimate rests on an assumed rate, and says so.
