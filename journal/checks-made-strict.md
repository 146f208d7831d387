# Checks made strict

A model-run reading of release 0.2 listed 32 checks that had been loosened, or had failed with no known cause. This is what became of each. All work was by a model, on a machine at two to three times its cores. Nobody else has read these changes.

## The simulation's oracles

| The excuse | Now |
|---|---|
| A move could leave a chunk behind if *any* node's reads had ever been made to fail, or if the product's own `is_source` counted too few members | Narrowed. The oracle has its own copy of the manual's rule. Each node with a good copy must also have met a real fault during that move, or in the 15 s before. A failed read counts only if the disk did fail one. Control must still hold the fill in doubt |
| One flipped bit excused a chunk from the check of copies for good | Narrowed. It allows one more member to lack the chunk. A chunk that no member has must pass the check above, so its holder must have been down or hindered. Only a scenario that also removes copies by hand keeps the old excuse; nine do |
| No read was checked once any node's reads had been made to fail | Narrowed to a read during which each disk with a good copy failed a read |
| A witness whose reads were ever made to fail did not refute "called lost" | Narrowed. Its disk must have failed a read, and its store must still list that copy as damaged |
| P4 counted written-off chunks, so it could excuse the wrong one | Gone. The oracle remembers what each chunk held, and excuses only that piece |
| A deleted superblock of `control/` or `audit/` became an empty file at once | Gone. The file stays deleted, and a start that accepts the volume fails the seed. The operator makes the file only when a refusal names it. About one seed in 200 gets there |
| A healed node could turn sick unjudged, while the run waited for marks to clear | Gone. From 15 s after the faults, no node may turn sick from limping. The manual gives that time for a mark's end |
| The model of restarts wrote off entries that a listed voter had got as a learner | Gone. It keeps the longer of the two prefixes |

**Still the product's word:** whether control holds a fill in doubt, whether a node is up or marked, and the fault run's count of copies that a node replaced with a peer's.

**Runs.** With these oracles, these seeds passed at the first try, in debug builds:

| Product | Seeds |
|---|---|
| 9cd549ea, with the fix of the advice | 0 to 63, and 200 to 1104 |
| 5e15783b | 13,000,000 to 13,000,404 |
| db6e636c | 14,000,000 to 14,000,554 |

Seeds 0 to 199 had run before with the first form of the checks, and 199 of them passed.
The other was seed 108, and the fault was the check's: it had missed that the last job's defect had begun. That seed passed once it was mended.
No fix was taken out of the product to show that the narrower oracles catch more.

## Tests that were dropped, or passed without their fix

| Test | Outcome |
|---|---|
| `a_peer_that_crashes_during_a_recovery_does_not_help_the_unheard_leader` | Restored. Its peer was still recovering when it answered, and such an answer had ceased to count. So the recovery never ended, and nothing could be lost. The peer now stops cleanly, and has no space for the entry. Without `crash-clears` the test loses an acknowledged write, and the rule names it again. Its sibling loses one without `11-withdraw`. Cutting the peer off instead did not work: the write was then never acknowledged |
| An upload that ends after its job and before format 4 | Not done. It needs a cluster that an earlier release left in that state, and no fixture has one. Its two halves are tested. The script `upkeys2` is outside the project, and was not touched |
| A merging range with a late freeze | Already back, as `a_range_that_froze_late_serves_while_its_neighbour_has_no_majority` |
| A quota on a real disk | Restored on btrfs, as `test_a_job_ends_after_clients_have_filled_a_real_disk_quota`. It runs out of time if `EDQUOT` is not taken for a full disk |
| Old views during a reclaiming | Restored, as `views_from_before_and_during_a_reclaiming_keep_their_rows`. It was only seen to pass. Nothing was added for rows that do not fit, beyond `without_its_reserve_a_merge_goes_on_only_while_its_output_fits` |
| "Unknown" in an exposure list | Already back: `operator/incident.rs` expects `read` to be null after a power cut |
| An interrupted sweep on a full disk | The old test stays, and still has the ballast's space. `test_a_sweep_ends_after_a_crash_with_less_space_than_a_segment_takes` takes that away, and fails with parts and holes switched off. A first form took the space only after the crash, and passed without the fix too |
| A pause that still lasts, in the test of long stalls | Restored, with a third peer. Only seen to pass |
| Key files beside an empty `has-left` | Restored, as `test_a_key_node_that_left_with_no_list_keeps_and_names_its_key_files`. Only seen to pass |
| The fixtures' certificates may gain fields at any depth | Left. Old values and the lengths of lists are compared, and the stored signatures must still verify |
| Expected failures that are not strict | Already strict, but for bugs that show by chance |

## Planted faults

| Check | Outcome |
|---|---|
| The fault run against a stale read | With one voter too few in a read's majority, nine `stale-pair` faults gave 145 `NotLinearizable` findings (seed 374531). The same build without the plant passed (seed 657659). **A subtler plant was missed:** with voters that vouch for a name whatever their logs say, 15 cuts and freezes in 60 s at 400 requests a second found nothing (seed 927109). Only a unit test shows that one |
| The load tool forgot all overwritten objects after the first 4 million | It now forgets those that it met longest ago, so a read after a recent write is always checked. Its memory is still bounded |
| An outside checker missed a revoked access key that works | That checker is no longer at hand, so the cause stays unknown. Its successor caught all 64 faults that were planted in a record of 33,103 answers, this one and a revoked key's upload among them. The record itself held |

## Advice

Nothing had tested that control accepts what `status` advises. The new test [found that it did not](bugs/advice-names-a-refused-eviction.md).
It runs on control's state machine. So it leaves out `skip-recovery`, `rebuild-ranges`, `key write-off`, the commands of backups and the audit, the problem `folder-waits`, and the advice that is given without a leader.

## Several disks

Two rounds of the fault run with `--disks 3` passed at the first try, on the release build of 9cd549ea at 400 requests a second.

| Faults drawn from | Seed | Faults | Jobs | Checked operations |
|---|---|---|---|---|
| Every family | 388337 | 5 | 13 | 105,389 |
| `failures` | 94920 | 26 | 11 | 102,193 |

The client suites were not run with several disks.

## Failures with no known cause

| What failed | Outcome |
|---|---|
| Seed 12014809, and eight seeds with a bad link of one disk | [Traced and fixed](bugs/cut-link-beside-dead-disk.md), with a scenario. That entry also shows why no network can cut one disk alone. The seeds draw other faults in other builds, so they were not run again |
| Ten seeds from 200000, and seeds 9208393, 300717, 152357 and 159220 | Not done. A seed replays only on its own build, and those were not made again |
| `the_voters_together_count_each_read_under_a_revoked_key_once`, and the test of a voter's memory | Causes found: see [tests that raced](tests-that-raced.md) and [tests that depended on luck](tests-that-depended-on-luck.md) |
| `rates_hold_across_gateways_and_within_one_body` | Still unexplained. It passed 6 of 6 at a load average of about 100 |
| Three tests that depended on luck | Two have [known causes](tests-that-depended-on-luck.md). The test of expiry was never seen to fail again. It keeps its second try, which it takes only if the key may rightly have ended before its first use |
| The outside checkers' failed runs, their crashed test of themselves, and two undecided searches | Not done. Those checkers and their records are no longer at hand |
| The fault run's seeds 776283 and 535248, whose checks were changed | Not run again. A seed does not repeat its timing |
| A scenario of short stalls that failed with 5 of 20 seeds | Not done |
| Five outside scripts that held only on reruns, and three fixes whose large runs were not repeated | Not done |
| Eased tests of speed, and pauses on machines | Not done, since they are about speed |
| Features that are never tried under faults and load | Not done for the fault run. [Testing](../docs/testing.md#not-covered) lists them |
| The last changes of 0.2, which had no independent reading | Not done here |
| Too few seeds, over too many builds | See the runs above. A seed still replays on one build only |
