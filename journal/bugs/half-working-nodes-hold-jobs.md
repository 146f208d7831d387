# What the simulation and the fault run found beside half-working nodes

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A seed's job never ended beside one dead node and one that took no calls | Their group's fill waited for every member that was up | Beside a member that is down, a fill passes over one that is sick from limping, and ends in doubt. Only one of the two has a lease, so they can acknowledge no write together. Two limping members could, and so are not passed over | `a_job_ends_beside_a_dead_node_whose_partner_half_works`, seen failing |
| A job beside hung reads took over 55 s | Each fill waited out a timeout for a member that had nothing to add | Sick and limping members are asked last, and only if the fill is not complete | `a_move_waits_for_no_limping_member_that_has_nothing_to_add`, seen failing |
| The fault run's `cut-from-some` gave 503 for lifting a hold | Other voters did not relay that audit entry to control's leader | They do, and those of locks and lifecycle rules too | `a_hold_is_lifted_through_a_node_that_cannot_reach_the_leader_of_control`, seen failing |
| A dead node's range never got its new voter | That node was cut from two voters, so its new replica could not recover (rule 11) | A limping node gets a new replica only if no other can | The first test, seen failing with scenario seed 2; `a_node_with_broken_links_gets_no_new_replica_while_another_could` |
| My first guess at that cause, which was wrong there but a fault too | The leader could not reach the new voter | It hands the range over | `a_range_gets_a_new_voter_that_its_leader_cannot_reach`, seen failing |

**Two members that take no calls** supply nothing, and could still acknowledge a write together, so their group never moved. Stopping one ended the wait, so now one stops itself. After `evict_after`, the lower-numbered of the two lets its lease run out, for as long as a group needs that. It does not if over a third of the nodes fail. Rule 10 has no new exception, and control and the format are unchanged.

My first version waited until the node was sick and leaving. It passed in the simulation, and failed on five real nodes, as the attempt below had. Two limping nodes of five count as having a common cause, so neither ever turns sick.

The first plan was for control to refuse a lease to every node that is sick in this way. But nobody probes a node that is down, so it would never be found well again. Here the second node keeps its lease, and its recovery ends the first one's wait too. The cost is that the first one's gateway stops meanwhile, though its `/readyz` failed already.

`a_job_ends_unaided_beside_two_members_of_a_group_that_take_no_calls` and `test_a_job_ends_beside_two_nodes_that_take_no_calls` show it. The latter had allowed the jobs 60 s, and now allows 180. A node must be marked, wait out `evict_after` twice, and have its groups moved, and the whole test took 59 to 77 s on a busy machine.

**What still waits.** A dead node's ranges [no longer wait](seeds-from-200000.md) for a successor that is cut off, unless they have only three voters.

## An earlier attempt for two such members, which was taken back

The planner moved such a group off one of the two after `evict_after`, and the fill copied from the third alone, in doubt. A write that the two acknowledge together is no obstacle: it is of an earlier epoch, so the survey or its own commit must find it on the new members.
In the simulation a job then ended unaided with five nodes and with nine. But on five real nodes, `test_a_job_ends_beside_two_nodes_that_take_no_calls` still stood at `too-few-copies`.

It also adds a case to those in which a move may leave a chunk behind, so it widens the limit of P1 and needs a new excuse in the oracle. And in a scenario whose third member lacked a chunk, the group never moved, which was not explained.

A fix that keeps rule 10 would have the two call out, since they can. Each would drain its writes, drop its garbage, and send the target its summary, so that the fill is complete without a call to either.

One dead member beside one that is sick but up no longer waits. `a_job_ends_beside_a_dead_node_whose_partner_half_works` has every defect for that.

## Runs

| Run | Result |
|---|---|
| Seeds 0 to 299 | One failed: the first row |
| Seeds from 300, until past 873 | One met the fourth row's setting. Two needed the operator's step for a deleted superblock. One showed that a recall read another cluster's disk, which was fixed apart |
| Seeds 0 to 399, before the fourth row's fix | One failed with such a recovering replica. In another two sweeps never ran. The likely cause is a late order to pause, since that build's operator had stopped taking those back; this was not confirmed. Both seeds pass now, but draw other faults |
| The fault run, nine nodes in three zones, 6 minutes | 12 faults and 35 jobs. It failed on the third row |
| The same for 9 minutes, with `large-packets-lost`, `zone-down` and `limp-beside-dead` | 15 faults and 52 jobs. It passed, and healthy nodes' clients had no error |

## Review of passing over a limping member

I found no way for it to lose a chunk. One source never makes a fill complete, so a survey follows, and holds up evictions and destructions.
A former member drops only what most members list. A chunk that only the dead and the limping member have cannot be read until one answers.
`rule_10_a_limping_member_that_a_move_passed_over_keeps_the_last_copy_and_hands_it_over` runs that case.
