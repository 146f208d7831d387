# Late mount voids clean stop

A model-run test of power cuts and volumes found it, with `repro/open/power-late_mount_voids_clean_stop`.

**How it showed.** Beside a dead storage node, a clean reboot of another stopped reads if its `catalog/` was mounted late. The ranges waited as after a power cut.

**The cause.** Control tells only one start of a clean stop. The start that waited for the folder used that up, and ended before it opened the log.

**The fix.** That start leaves `log-unopened` in the restart proof's folder, with its number and incarnation. Only the very next start can renew or use the note, and opening the log removes it. So it covers any early end of a start, not only a wait for a mount.

**What was rejected.** Control could keep the clean stop until the node's first renewal. But replicas acknowledge entries before that, so an old image could then vote at once.

**A second reboot** took that note with it, and a note on the disk would also be in an old image. So from format 8 control keeps the clean stop, until a start spends it by a logged call just before it opens the log. That costs one commit for each start after a clean stop. The note still serves until the format has risen.

**The tests.** `rule_11_a_clean_stop_outlasts_starts_that_never_open_the_log`, `rule_11_a_clean_stop_is_not_passed_on_once_the_log_was_open_here_or_elsewhere` and `test_a_clean_reboot_with_a_late_mount_serves_beside_a_dead_node`.

For the second reboot, `rule_11_a_clean_stop_counts_until_the_present_start_spends_it`, and `test_a_second_clean_reboot_for_a_missing_mount_serves_beside_a_dead_node`, which was an expected failure.
