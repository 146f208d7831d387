# A zone that took no calls got sound nodes evicted

**How it showed.** Of 45 nodes, one was dead, and one zone of three took no calls but called out. Eleven sound nodes of the other zones went `evicting`. `status` advised evicting more, and gave `no-good-copy`.

**Cause.** Control marked the whole zone as limping, and excused it. But a node with most of its partners there reported `peers` trouble, and so was sick by its own word.

**Fix.** A partner that limps no longer counts as silent in that report. It still counts as a partner, so that a few others cannot make a majority.

**Test.** `the_silence_of_limping_partners_does_not_count_against_a_node` failed without the check. The run was not repeated.

## With over a third of the nodes

Control then marked nobody, so the fix did nothing. Now a node is marked whenever its watchers' probes go unanswered, however many such nodes there are. It is still not sick by that.
`no_sound_node_is_given_up_however_many_others_take_no_calls` failed before with six of twelve, and passes with four to ten.

A partition could then mark every node, and keep a load balancer away from all of them for 15 s after it had ended. So the mark fails `/readyz` only while at most half limp.
`status` no longer advises an eviction while over a quarter limp.

## Ranges that were stuck after 23 evictions

This was not reproduced. `half_the_nodes_can_be_evicted_while_a_zone_takes_no_calls` orders seven of twelve evicted, some of which control refuses. With nine scenario seeds the job ended unaided once the network was mended.
A first version passed on the earlier code too. By reading, a range with a dead voter and two barred ones waits for `--share-names`, which `status` then advises.

**Open.** Control marks nobody at format 4.

**Expected failure.** `a_node_that_takes_no_calls_is_marked_in_format_4` shows what is left. It has the missing mark, and not the evictions that follow from it.

**Since format 7.** No node serves in format 4 or 5, so what was left of this in those formats cannot happen, and its expected failure is gone (`../two-formats.md`).
