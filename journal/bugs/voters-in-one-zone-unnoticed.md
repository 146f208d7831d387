# Nothing warned when most key voters shared a zone

Found by a model that followed the manual. The loss of that zone stops the whole cluster.

**Cause.** Only the storage nodes' zones were checked.

**Fix.** `init` warns, and `status` shows `voters-share-zone` for as long as it is so, which also covers voters that were replaced. `init` does not refuse, since trials on one host and scripts for 8b37ca8 rely on such layouts.

**Tests.** `status_warns_while_most_key_voters_share_a_zone` and `setting_up_voters_warns_of_a_shared_zone_and_of_a_missing_backup` failed before the fix.
