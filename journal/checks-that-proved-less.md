# Checks that proved less than they seemed to

## Rule removal

CI checks only that each patch still fits. A whole run, the first in a long while, found that 7 of 157 tests passed without their rules. Three more seemed to, because another build had replaced the switched binary in mid-run; the script now says so if that happens.

| Rule | Why its test passed | Now |
|---|---|---|
| `part-again` | A range also accepts a part with the same contents | The patch takes both out |
| `13-relay-view` | The relay first waits for the view, and gives up | The patch takes both out |
| `abandoned-are-not-asked` | Reads from a majority, and the bar on names, also pass over such voters | The patch takes all of them out |
| `11-proof-starts` | The log has the starts too | The patch takes both out |
| `13-own-commit` | A leader also waits until it has applied a name's last change. The test's first read may also have made the followers apply the write | The patch takes both out, and the test cuts the leader off first |
| `15-stored` | The scenario noticed under three of five seeds | A test of the store asks directly |
| `source-restart` | Probably the restart meets the bulk copy, which comes before the check. From format 7 a start also raises the group's epoch | **Not proven.** The command names it, and fails |

Where a patch takes out several mechanisms, it proves only that the test needs one of them.

The copy is built without optimisation. The whole run then took 25 core-minutes, and 13 minutes with four jobs on a machine at three times its cores. An optimised build alone takes about 100 core-minutes. That is still too much for a CI of 12 minutes, so it stays a command of its own.

The copy used to differ from the usual build only in the profile of `keyfall-types`. Crates that do not use that one shared their artefacts with the usual build, which then missed changes to them. Every crate now has a profile apart.

## Expected failures that were not strict

All marks are strict, and `open_bug` cannot say otherwise. These were forced; the others went with their fixes or their formats.

| Bug | What forces it | Runs, all as expected |
|---|---|---|
| Two nodes that take no calls | The two share a group, and each range has a job. With one tenant, 3 of 11 runs passed, probably when one of the two led its range | 13 |
| A burst passes a quota | Control's log is held during the burst | 14 |
| A token spent after the backup | The storage nodes, which know better, stay down | 14 |
| A cut audit | A later entry shows that control has noted the earlier one | 28 |
| A leader that dies late | It dies after 3.5 s, not 2 | 14 |
| A paced upload; a slow download | The receive buffers have a fixed size | 4 each |
| A crashed upload; full btrfs with a snapshot; a renamed folder; a correction of 20 s | Nothing: no run passed | 14, 14, 11 and 10 |

## Two tests

`test_an_interrupted_sweep_ends_on_a_full_disk` passed with parts and holes switched off, because the ballast held a whole segment. It now leaves 3 MiB for segments of 4. Both cases then fail without the fix, since no output can begin, and rule removal checks that. With only the rewriter's holes switched off it still passes.

`test_a_read_counts_though_the_clocks_are_set_in_turn` skipped if the leader changed. Nothing can forbid an election, so it now throws such a cluster away before it is judged, and founds another. No run has needed that yet.
