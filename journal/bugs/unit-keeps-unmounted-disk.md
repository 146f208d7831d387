# Under the systemd unit, a node went on using a disk that the host had unmounted

**Found by** a model-run test of the manual's procedures. The unit's namespace was imitated with `unshare`, as in the tests below. No systemd ran.

**How it showed.** A further disk was replaced by the manual's steps. The cluster refilled the old one and called it settled, and the manual's next step erases that. A backup volume behaved alike.

**Cause.** The manual had `ReadWritePaths` name a folder inside the mount. systemd binds that onto itself, and Linux passes no unmount on to a mount with a child.

**Fix.** The manual names the mount point. For units with the old line, a node notices the unmount anyway: in `/proc/self/mountinfo`, a mount loses its `master:` tag when the host's goes. The disk then stays down, or the backup fails, until the node restarts. Such a node shows `mount-not-followed` in `status` from its start.

**Not chosen.** To refuse every mount without a master would refuse containers, whose mounts are private. So only a loss since the process began counts. To exit, so that systemd makes a new namespace, would find the folder missing and leave the next disk read-only.

**An independent test then found** that `mount --make-private` on the host passed for an unmount. So only a volume with such a bound folder is judged this way. Under the old line, that still takes a restart.

**Cost.** A node reads its table of mounts once a second for each such folder. `Standing.mount_warning` needs format 8.

**Left.** A process with private mounts sees nothing of the host, and nor does one whose disk the host still has mounted elsewhere. The manual says to restart the first, and the warning covers the second.

**The script that first showed it** holds with `WRITABLE = ""`, which is the manual's new line, and with the old line and `RESTARTS = True`.

**Tests.** `test_a_disk_that_the_host_has_unmounted_gets_no_copy` and `test_a_backup_volume_that_the_host_has_unmounted_gets_no_key`.
