# Three evictions were accepted while ranges moved, and reads failed

Three causes are fixed. External script: `store-evicting_three_refuses_reads`, once, on 3c843779 at a load average near 200.

**How it showed.** Three nodes joined three, and the old ones were evicted in a row. All three orders exited 0, and 60 of 60 reads then got 503, "The catalog did not answer".
`status` showed only `requests-failing`, and no `names-withheld`. The script ended there, so it is not known whether the ranges would have come back.

Thirteen other runs held, and so did three with 5 s between the orders. So the run itself was never reproduced, and it is not certain which cause it met.

**Causes.** Reading the code gave three, and each has a test that fails without its fix.

| Cause | Fix | Test |
|---|---|---|
| A gateway asks no voter that is denied names. If its route had only such voters, each call ended at once. It asked control only after 250 ms of one call, and so never learned where the healthy range had gone | With nobody to ask, it asks control | `a_gateway_finds_a_range_whose_former_voters_are_all_barred` |
| [The refusal](evicting-three-refuses-reads.md) went by control's directory. That lags behind a move, and lists the old and new voters together, though a commit needs a majority of each | While another running node is denied names, control also asks the storage nodes, which judge by their Raft logs. A learner counts, since it may be about to vote | `an_eviction_is_refused_for_a_range_whose_move_control_has_not_heard_of` |
| A range dropped barred voters in the order of their ids. It could drop the one with `--share-names` first, and the change then had no majority | Those that get no names go first | `a_barred_voter_that_gets_names_stays_until_those_that_get_none_are_gone` |

**A wrong guess.** The second was the suspect, but the first fits the run better. All three orders may have been right, and `status` then had no range to complain of.

**Other options for the refusal,** judged on paper.

| Option | Verdict |
|---|---|
| Refuse while any range still lists a denied node | In a large cluster, machines in the wrong hands would keep their keys for the sake of ranges that they do not share |
| Count the placements that control has handed out | A new leader of control has forgotten them, and a merge moves a range without one |
| Have control commit each change of voters first | Exact, but it needs new stored state, and a commit for every move |

**Cost.** A lone eviction asks nobody. A further one makes one call to each storage node, and waits up to three fifths of a lease for one that has just fallen silent.

**Left.** The question is no lock. A range of three may take the node on between its answer and the order's arrival. And a node that stalls counts as down, so it is neither asked nor refused. `--share-names` ends either wait.
