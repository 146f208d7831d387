# Repair is decided for each group

**Problem.** Two dead nodes that shared one group stopped all repair and every job (`large-two_dead_nodes`: 59 groups short after 4.5 × `evict_after`, and no problem in
`status`). At 150 nodes, 30% of pairs share a group. Three rules added up to it: groups moved only off a node that was leaving, a node began to leave only if each of its groups had two
sources, and a fill needed two. Apart from that, a zone with over a third of the nodes was never rebuilt (`large-largest_zone_is_never_rebuilt`).

**Chosen.** The planner moves a group off any member that has been unfit for `evict_after`, leaving or not, and may do so from one source. That fill is in doubt, as one from a damaged
source already was. So the safety argument is the old one: a doubt voids all proofs, a node is evicted only once a survey has found two copies of each chunk of every group that it ever
had, and a former member offers its copies before it drops any. No logged command does anything new, so this needs no format.

| Question | Options | Chosen, and why |
|---|---|---|
| How the departure begins | Drop its check for two sources; keep it, and mend the groups first | The second. It changes no replayed command, and the check passes by itself once the groups with one copy are mended, which go first. The cost is that `node evict` still refuses such a node, so the advice names `node abandon` then |
| When one source is enough | As soon as the other member is down; once it is overdue too; after a tenth of `evict_after` | The last. The first makes a doubt and a catalog scan of each restart beside an eviction. The second leaves one copy for up to ten more minutes |
| Who knows that one source is enough | A flag on the move; a function of the view that planner and node share | The function. A flag needs the format, and goes stale when the other member returns |
| No source at all | Wait; fill from nobody | Wait, unless every witness is abandoned. The survey then names the objects, and nothing is written off |
| What counts as a mass failure | Over a third of the nodes; a zone counts as one node; the worst zone is left out, and a third of the rest | The last. With the second, three zones of two could not lose a zone and a node. Three nodes must be outside the zone, or there is nowhere to rebuild |
| How a wait reaches a metric | A gauge for each from the view; a count of `status`'s problems by kind | The second: ranges and surveys are not in the view, and every later problem gets a series for nothing. It costs each voter one call for each scrape |

**What it loosens.** Where each node is a zone, one more node may fail before repair holds back: two of five are now rebuilt. A sick member that is up still counts as a source, so
a group with one dead and one unreadable member waits.

**Wrong guesses.** An abandoned node that returns loses its mark and is unfilled, but gets no keys and so never refills. The first draft waited for it for ever; such a member now counts as lost.
The model's first ending failed in 16 of 300 seeds, all for want of a scrub in the model: a damaged copy of a write that never committed held up the sweep.

**Seen** on real processes: both scripts and `large-crash_while_a_zone_is_down` hold. With a zone of four and one more of twelve nodes dead, every group was whole again unaided, two ranges waited
without a majority, and the job ended within a second of one `node abandon`. All 2,400 objects read back. 400 seeds of the simulation passed, with 2,609 moves from fewer than two members and 91 lasting outages of several nodes.

## Tests

| Test | Without the fix |
|---|---|
| `outages.rs` in control's `state` tests | With the single source, the zone rule and the new problems taken out together, all twelve failed |
| `every_job_ends_beside_two_dead_nodes_or_a_zone_unless_a_chunk_is_lost`: after each random run of the model, a zone or two nodes stay down, and the real planner must end the job | With the same taken out, over half of the first 72 seeds failed |
| The seeded simulation draws zones and the crash of a zone. Half of its runs end with a zone or two nodes down until the job and the evictions are over. `outages.rs` in its scenarios forces the write that only the dead nodes have | Not run |

**Replaced.**

| Test | Why | Now |
|---|---|---|
| `a_lost_node_beside_an_old_disk_holds_up_a_job_until_it_starts_on_an_empty_disk` | It demanded the wait | `…_holds_up_no_job_if_the_third_member_has_every_chunk`. The wait is demanded where it is needed, by `rule_10_a_write_that_only_two_dead_nodes_have_…` |
| `a_silent_node_is_evicted_unless_it_returns_or_many_are_silent` | Two of five were "many" | Three of five |
| The simulation's check that two members have each chunk | It excused a doubtful fill only after failed reads | Also after a move with under two members up. Control must still have the group in doubt, and some disk must keep the chunk |

One of 200 further seeds did not come to rest. It had no zones, and the failure came before its lasting outage. A range had given a vote to only some of its new members, split 24 ms later, and changed its voters no more in five minutes,
though its child did. A learner that never catches up would look so, and it was one: see `bugs/erased-learner-stalls-its-range.md`.
