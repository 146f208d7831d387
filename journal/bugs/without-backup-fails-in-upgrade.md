# `--without-backup` fails in an upgrade

A test of a cluster with both releases found it.

**How it showed.** In format 6, `reprotect --without-backup` revoked the key and then exited 1, with `malformed message: Serde Serialization Error` or an unknown variant of JSON. `sweep resume --without-backup` left the sweep paused.

**Cause.** Only format 7 has that order, and nothing checked for it.

**Fix.** The admin API refuses it as `upgrading`. The command says that the option has no effect yet, and goes on, since no sweep waits for the operator in format 6.

**Test.** `format_6_serves_and_revokes_until_the_last_node_has_come_and_then_rises`.
