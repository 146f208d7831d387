# A restored control gave four answers that it could not know to be true

Leads of a model-run test of the operator's tools. They have no script.

| How it showed | Cause | Fix |
|---|---|---|
| `exposure` said `read: false` of an object that was read after the backup | Those audit entries are lost | It says null for a job whose number is below the era, which is one that began before the restore |
| `key find` said "never had" of a key that was made and destroyed after the backup | No disk remembers such a key | A restored control says that it cannot know |
| A name led to the earlier of two deleted tenants | They were recalled in the order of their random ids | Tenants of the backup come first |
| With one voter of three restored, no key could be revoked and `status` had no problem | Only after a restore can control lead without most voters | `no-quorum` names those that are down |

**Cost.** `read` is also null for a job that had ended before the backup. After a restore from before format 4, a voter learns the era only at its first start in format 4.

**Left.** Of two namesakes that were both made and deleted after the backup, either may get the name: nothing that a disk keeps of their keys orders them. The other is reached by the name with its id.
`a_name_goes_to_the_last_of_two_deleted_tenants_that_took_it_after_the_backup` is expected to fail.

**Tests.** `a_read_whose_entry_a_restore_has_lost_is_unknown_to_the_list_of_exposed_objects`. These were also seen to fail without the fix: `a_job_is_numbered_above_the_era_though_control_was_restored_before_format_4`,
`a_restored_control_does_not_say_that_it_never_had_a_key`, `a_name_goes_to_the_deleted_tenant_that_took_it_after_the_backup` and `status_says_so_while_most_voters_are_down`.
