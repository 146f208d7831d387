# `key prune` and `key destroy` raced other orders

Script: `t2cat-prune_undoes_later_schedule.py`. What [the fix for a waiting destruction](waiting-destroy-undoes-cancel.md) left; found by reading it, and by a model-run test of it.

**How it showed.** While a prune's revocation waited for a dead node, the destruction was put off by a week. The prune then made it due at once.
And `key destroy`, started while nothing was revoked, destroyed a version that was revoked while it waited for "yes".

**Cause.** A prune was two orders, and the second did not check what came between. `key destroy` named the versions that it saw, but an empty list means every revoked version.

**Fix.** A prune is one logged order that names its versions, and control skips a tenant whose job is open. `key destroy` never sends an empty list: it names a destroyed version, or fails before its question.

**Cost.** The order is of format 4, so `key prune` exits 3 during an upgrade.

**Tests.** `a_prune_is_one_order_that_takes_only_retired_versions_and_skips_an_open_job` and `a_destruction_takes_no_version_that_is_revoked_during_its_question`.
`test_a_running_prune_gives_way_to_an_order_that_puts_its_destruction_off` shows the race on real processes; it failed before the fix, and passes with it.
