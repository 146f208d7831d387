# Late mount voids clean stop

**This is open.** A model-run test of power cuts and volumes found it, with `repro/open/power-late_mount_voids_clean_stop`.

**How it shows.** Beside a dead storage node, a clean reboot of another stops reads if its `catalog/` is mounted late. The ranges wait as after a power cut.

**The cause, by reading.** The start that waits for the folder uses up the clean stop, and ends before it opens the log.

**A proposed fix.** Note in the proof's folder that the log was not opened. Nothing was tried yet.

**The test.** `test_a_clean_reboot_with_a_late_mount_serves_beside_a_dead_node` is expected to fail.
