# Before Linux 5.8, a node started on a bare mount point

**Found by** a model-run test of the manual's assumptions, with a seccomp filter in place of an old kernel.

**Cause.** The mount's id came from `statx`. Without it the node sent no place, and control let it start. Whether a bind mount is a mount came from `statx` too.

**Fix.** Both now come from `mnt_id` in `/proc/self/fdinfo`, which Linux has had since 3.15. A node that cannot read its mounts at all shows `mount-not-followed`.

**Cost.** None. **Test.** `test_a_bare_mount_point_is_refused_on_an_old_kernel`, which failed on 0.4.0.
