# Checks that had been loosened

A model-run reading of the history listed the commits that made a check of the simulation or the fault run weaker. This is what became of each.

| Commit | It had stopped checking | Now |
|---|---|---|
| 9de6851 | A flipped bit in the audit while a voter is replaced | Back, in either order |
| 9de6851, 8f206cd | A key node that loses a revoked key's file, or any file while no key node has a lease. A doubtful fill whenever control's state lagged | Back, and stricter than ever: no exception is left. All three excused a leader whose start had not ended, and whose state the oracle could not see. It now reads each replica from the moment that it opens |
| 444f232, 710d528 | Deadlocks of recovery, since `skip-recovery` came every 20 s | No seed or scenario gives it, and a seed then [found one](bugs/old-disk-is-silent-about-later-replica.md). The scenario of 710d528 stops its node cleanly, because a voter that crashes beside one that is down must wait. `rule_10_a_former_member_keeps_a_copy_that_it_could_not_read_across_a_crash` crashes it, and brings the other back with a rotten copy. It fails if a crashed former member drops its copies |
| 444f232 | That no live chunk is called lost | Back, and it found [one more](bugs/called-lost-beside-down-node.md). One other witness with a good copy refutes that word. If it was true once, it may stand for two more of repair's tries, which the store counts; no time would do, since one lost call takes 30 s |
| e015ab2 | That a repair of the audit drops nothing, whenever a voter came or went | Replaced. The first form was wrong: a source that falls silent in mid-repair still has the entries. Now a voter counts among the holders only if it answered a check during that repair, so one that is down, frozen or cut off throughout does not. Also, after every attempt, whatever its answer, some voter must have each note that one had at the flip |
| e015ab2 | A start that forgets a chunk whose record is in another segment than the indexed one | Left: that record is an older copy, which was dropped |
| 0201b3d | The unwraps of a node whose reads were spoiled | Replaced. The first form was wrong: a copy that is replaced with a peer's counts as rewritten, and needs no unwrap. The store now logs those. Every node must have an audited unwrap of its own for each other copy, whatever its faults |
| 2eb887a | Faults on key nodes after 40 s of `silence` | Back |
| e4d0b51 | Every `*.bak` among the keys | Only a file that ends in the run's own mark is passed over |
| 173185d | That every node settles after a restore before a further job | Back. Each must also be up and a member |
| c1648b2, 09291ea | An early destruction under a false clock | Back, with no excuse. One is left for the date that a default retention *shows* while two clocks are wrong |
| ff25cf2 | That a key is revoked as soon as a restored cluster is up | Back, before any wait |
| 3525626 | A purged log of a range, and a run of several blocks, in format 3 | `format-3-purged.tar.xz`, written by 7524ba6. Its logs were cut by a snapshot, which keeps it at 66 KB |

Three fixes had no test. Each of these fails with its fix taken out:

| Fix | Test |
|---|---|
| 607eec2 | `a_voter_that_the_view_lacks_is_told_that_control_is_founded`. It makes the call itself, and restores nothing |
| 5b20432 | `a_command_goes_on_to_another_key_node_if_its_own_is_not_ready` |
| 2b7cec7 | `a_voter_that_restarts_between_two_answers_vouches_for_no_chain_that_it_cannot_read` |

`old_formats` cut both the stored dates and the listed ones to whole seconds. Now it cuts only the stored ones.

Control's tests now also send a [late `Fenced`](bugs/certificate-lacks-fence-time.md).

**What is still excused.** A witness whose reads were ever made to fail does not refute "called lost", since it may not know that its copy is good. The count of replaced copies is the node's own word.

An independent model-run reading found as strict: the wait in `a_node_that_missed_splits_catches_up_and_leaders_even_out`, the tests of stand-ins and of `member`'s slots, and the test of a sweep that is cut half way.
The test of a copied disk judged only its last answer, and now judges all.

**Runs with these checks.** Of the simulation's seeds 0 to 1499, two failed as [described](bugs/called-lost-beside-down-node.md), and eight were killed when the machine ran out of memory.
After that fix, seeds 0 to 259 passed; the change gave the two seeds other faults. Three rounds of the fault run passed, each run once: the upgrade, one of `silence`, `kill` and `freeze`, and one with damaged files and `--backups`.

With the checks as they are now, seeds 0 to 699 passed, and so did three rounds with failing reads, lost disks and flipped bits. No node replaced a copy during a job in those rounds; a flipped bit on a real cluster gave the log's line.

## A second reading

A model that had written none of this compared each check at 74d9e33 with the commit before it was loosened.

| Commit | Check | Verdict |
|---|---|---|
| 9de6851 | A voter is replaced beside a damaged audit | As strict. Both guards are gone. A flip still goes only where another voter has the bytes, since the rest was never committed |
| 9de6851, 8f206cd | A key's file is lost; a doubtful fill | Stricter. No exception is left, not even that for a node that is starting |
| 444f232 | No live chunk is called lost | **Was not back.** The old check was of *reads*: none may end in `Missing`. What had been put back judges sweeps. A gateway's 503 does not say why, so beside three requests in ten the simulation now reads a live chunk beneath the gateway, with the old excuse of failed reads. It fails with reads that give up at the first member that lacks the chunk. One seed of 1,300 runs then met a case that the old simulation could not make: one of *two* copies rots, and the group moves while the other's node is down. No member then has the chunk, as the manual's limit says, so such a chunk is excused, and only while no witness has it. A second model found the excuse sound, though it does not check that the holder was down |
| 444f232, 710d528 | No `skip-recovery` | As strict. The simulation has no such call, and another scenario has the crash |
| e015ab2 | A repair of the audit drops nothing | A sound replacement. It applies to every attempt, and adds only voters that answered during it to the holders |
| e015ab2 | A start forgets a chunk | Rightly left. It still fails for the record that the index had |
| 0201b3d | Unwraps | Stricter than the first form for each node, which had only the sum. It allows only for replaced copies |
| 2eb887a | Faults during `silence` | As strict. The pause is gone |
| e4d0b51 | `*.bak` | As strict for every file but the planted one |
| 173185d | Settling after a restore | Stricter. Each node must settle before the further job |
| c1648b2, 09291ea | Early destruction | Stricter than ever. The excuse for a default retention's shown date is older than these commits; `clocks_that_are_behind_shorten_no_default_retention` checks how long it lasts |
| ff25cf2 | Revoked after a restore | Stricter. It is now asked before any wait |
| 3525626 | Format 3's fixture | Back. The test also sees that no node was refilled in place of reading its files |
| 607eec2, 5b20432, 2b7cec7 | Tests of three fixes | They exist. Their fixes were not taken out again |

Each of the [six removed fixes](finding-removed-fixes.md) that seeds miss has a test of its own in `tests/rule-removal/rules.toml`. Seeds were not tried on them again.

## When relief became more patient

Relief now [waits 15 s and must halve a node's time](writes-beside-a-job.md), so the tests no longer demand it within 4 s. No assertion or limit changed, and a job beside a node that crawls for good must still end in 33 s.

| Tests | Change |
|---|---|
| Four of one straggler, in control's `finish_line.rs` | It is behind for 20 s and has 60 s of work left. Those were 4 and 30 |
| Two in the simulation's `relief.rs` | They store 240 objects, not 60. With 60 no move began |

## Before release 0.2

An independent reading found these four less strict than what they replaced.

| Commit | Check | Now |
|---|---|---|
| 3f7a04c4 | An evicted voter's audit entries could be on any voter | Tightened as the reading proposed: only if no checked voter remains |
| 1070efa9 | The fixtures' certificates and audit entries may gain fields at any depth, not only at the top | Left. Old values and the lengths of lists are still compared |
| b90c2524 | The simulation waits for old marks of limping to clear before a job beside a defect, so a healed node may turn sick unjudged meanwhile | Left. It newly demands that the marks clear |
| c0e87c19 | The test of long stalls no longer has a pause that still lasts | Left |

A second reading found the first row still a little weaker than the old check: once every checked voter is evicted, an entry may survive only on a voter that was absent.

`test_an_interrupted_sweep_ends_on_a_full_disk` once failed in its set-up on a very busy machine, as it never saw an output half written. Letting it try later jobs (8ffdd4d2) was judged weaker, and was taken back. It now [holds the first job half way](bugs/interrupted-sweep-on-full-disk.md).

## From 1ac928bc to a2dedd86

An independent model-run reading compared each changed test with its form before.

| Commit | Check | Verdict | Now |
|---|---|---|---|
| a3714415 | `forgotten_voters`: the test of the warning became one of the refusal | Stricter on the refusal. **Weaker** on the warning of a second control, which it no longer read | Back, for the order that names the silent nodes |
| a3714415 | `voters_that_only_storage_nodes_remember_…` | As strict. Its assertions moved into a function | |
| a3714415 | `power_cuts`: the order had to succeed at once | **Weaker.** It was repeated after any failure | It is repeated only after exit code 3 for a storage node that the test has just started |
| a3714415 | `power_cuts` with every storage node down | The old order is now rightly refused. The new one was **weaker**, as it too was repeated after any failure | It is given once, and must exit 3 with `range-lost` |
| a3714415 | `forgotten_keys` | As strict. Its order was always repeated, and the storage nodes stay members as before | Stricter, as it shares that single try |
| a3714415 | `test_former_key_nodes` | Stricter. Only its mark of an expected failure went | |
| a3714415 | `rules.toml`: `voter-roll` | As strict. The removal counts every node as heard, so that the new refusal cannot hide it | Its test and those of the three new removals pass, and fail without their rules |
| edc4431c | The simulation's clients | **Weaker.** Any gateway would do, where the first had to serve | The first that runs must serve |
| edc4431c | The simulation's cluster and scene | As strict. `start` lists the running nodes before any can stop | |
| edc4431c | The model of recovery | As strict. It follows the new rule, and gains a test and a flaw | Both conditions of a first start have a rule removal |
| a82e944c | `test_an_interrupted_sweep_ends_on_a_full_disk` | The same state, assertion and limits, but narrower: a crash or pause now meets only a held sync. Its [journal](bugs/interrupted-sweep-on-full-disk.md) says that neither form fails without the fix | Left. The rule removal `02-parts` shows that a Rust test does fail without it |
| a82e944c | `test_a_range_serves_with_one_voter_down_…` | As strict. Its set-up moved into a function | |
| a2dedd86 | `old_formats` | Stricter | It also reads the exported evidence, and [found a bug](bugs/evidence-lacks-certificates-warnings.md) |
| c82db5f9 | `bench/skew` | As strict. It only prints more | |

## Late retentions, and three fixes to key nodes

An independent model-run reading compared each changed test with its form before.

| Commit | Check | Verdict |
|---|---|---|
| d721f930 | `sign` in `expect_a_retention_to_end_on_time` | **Weaker** for the test that is expected to fail. It took only 403 for the known delay, and now also takes any 503, even from a cluster that serves no delete. Nor is 403 still that bug's sign. To be as strict, it must demand 503 with "Try again in". The tests that must pass are as strict, since they fail with or without the sign |
| 4b941501 | `an_evicted_key_node_confirms_its_erasure_only_from_a_disk_that_it_has_used` | Stricter on what it names: it now counts the files, and checks that the late erasure adds no addendum. Narrower in that no test still starts a node on key files with an empty `has-left`. On processes, such a node kept and named them |
| 4b941501 | `a_node_erases_itself_for_good_and_only_on_the_leaders_word` | As strict. Its pattern only skips a new field |
| 4b941501 | `test_an_evicted_key_node_erases_its_keys_after_a_start_without_them` | Stricter. Only its mark of an expected failure went |
| 9b697a5a | `rules.toml`: `11-audit-next-start` | As strict, by reading. The edit follows the moved condition, and still lets any start pass |
| bb8133ba | `test_a_voter_catches_up_from_its_own_volume_of_before_the_upgrade` | Stricter. It lost its mark, has three cases for one, and the nodes must settle |

The new `test_an_upgraded_voter_refuses_another_voters_control_of_before_the_upgrade` checks neither why the node ended, nor that the volume is unchanged.
It is changed: the node appends to the other voter's Raft log, and loses its own restart proof. With its own volume back and one voter down, control then had no leader in three runs of three. Before bb8133ba it served in all three.

That commit was then taken back, and `sign` now demands what the reading proposed.

## The second checker's test of locks

It took any 5xx that lasted 20 s for a stuck cluster. A default retention that was set under clocks three days behind now gets 503 for its day, where it got 403. Two models that had written neither judged the test wrong.
The first one's replacement accepts just that answer, checks more of the lock, and passed six seeds. In two of them, founded under a clock that was ahead, the 503 came before the true date.

The second found it stricter on safety, but **looser on refusals.** It does not check that the wait ends, and its lower bound on the wait is stale after an extension. Neither was mended.
It also allows a delay that P5's limits did not list, for clocks that are behind when a retention is set. They now do.
