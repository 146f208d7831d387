# Control: what its tests catch, and how far it goes

## Taking the rules out

Each check was switched off in turn, and `cargo test -p keyfall-control` run.

| Rule | Taken out | A test that failed |
|---|---|---|
| 1 | A lease waits for the fence | `rule_1_a_node_that_cannot_store_the_fence_loses_its_lease_though_it_renews` |
| 1 | Revocation waits for every node | `rule_1_revocation_outwaits_a_node_that_is_cut_off` |
| 4 | A node that is down must report too | `rule_4_any_one_unreported_disk_blocks_destruction` |
| 4 | A report follows the fence | `rule_4_a_report_from_before_the_fence_does_not_count` |
| 4 | A report covers every revoked version | `rule_4_a_second_revocation_needs_fresh_evidence` |
| 4 | Findings cover the span; they lack no chunk (each by itself) | `rule_4_findings_must_cover_the_whole_span_and_lack_nothing` |
| 5 | The new key has spread before the old goes | `rule_5_the_new_key_is_on_every_reachable_voter_and_on_most` |
| 5 | A learner is promoted only with its keys | `rule_5_a_wiped_key_node_gets_its_vote_only_with_its_keys` |
| 10 | A move ends at its own epoch | `rule_10_a_move_ends_only_at_the_epoch_that_closed_the_group` |
| 11 | The disk counter is compared | `rule_11_only_the_same_trusted_disk_keeps_its_incarnation` |
| 11 | A new incarnation voids surveys | `rule_11_an_old_disk_voids_its_report_and_the_finished_survey` |
| 11 | It is no witness | `rule_11_a_new_incarnation_is_no_witness_until_it_is_refilled` |
| 11 | Founders ask each other first | `rule_11_wiped_founders_never_found_a_second_cluster` |
| 11 | An old replica runs until it is removed | `rule_11_control_lives_on_when_every_voter_has_an_old_counter` |

## 150 nodes and 3,000 tenants on one machine

Dev profile, `keyfall dev up --nodes 150`, on 32 cores that other work kept at a load average of 110 to 190. Times are of the whole command.
In the last run a plain `key list` took 112 ms.

| | Runs |
|---|---|
| Create 3,000 tenants | 3.3 s, 3.2 s |
| `key revoke`, all nodes up | 197-363 ms, 239-342 ms, 122-312 ms (three series); 160-181 ms beside a sweep |
| `key revoke`, a storage node frozen; control's leader frozen | 4.8 s; 4.6 s |
| `reprotect` of a near-empty tenant | 0.55-0.81 s; 0.34-0.52 s beside a sweep of 2 GB that was limited to 1 MB/s a node |
| `reprotect --all` | 10.3 s, 9.0 s, 8.6 s, 5.5 s; 16 s at a load average of 230 |

Revocation was under 250 ms in 15 of 22 tries. It has not been timed on a quiet machine.

In the 16-second run, live nodes were silent for over 3 s and were shown as down. Each could send 1,000 disk reports in a renewal, so
150,000 could be queued ahead of a lease. The nodes now share a budget of 40,000. Afterwards the longest silence seen was 2 s, but the
load was lower too, so that is no proof of the cause. The state machine is not the limit: `--example reports`, with 1,000 nodes and 3,000 jobs,
applied 3 million reports in 3.5 s, took 71 ms for a plan, and 0.5 s for a checkpoint of 37 MB.

## Growth and loss, on real processes

One run of 130 s with 100 reads/s, 10 writes/s and 29 jobs back to back had no error and no wrong answer.

| Step | Took |
|---|---|
| 5 nodes to 20 | 7 s until no group moved |
| Ten of them drained | 5 s |
| A killed node evicted by the operator; another by itself, with `evict_after=15s` | 2.3 s; 18 s |
| Each key node killed, wiped and started | 2-3 s until it voted again |

It showed one wrong guess. "Evicted while running" was read from the node's lease, so a node that had just been killed counted as
running, and stayed out when it returned. Now only a renewal after the order counts.
