# An offline backup hides behind an earlier one at its path

**Found by** a model-run test of the fixes to thefts.

**How it showed.** A backup was forgotten, and `--offline` made another at the same path under a new key. Its theft barred only the first key, and the replacement keys then went under the stolen one.
Two offline backups at one path were stolen in turn. The second report only amended the open incident, so the tenant's active key stayed on a stolen medium.

**Cause.** Control never hears of an offline run. It goes by what it last knew of the path, and cannot tell a second theft there from a repeated report.

**Proposed fix.** Let an offline run note its place and key in the node's directory, and have the node report them when it starts.

**Not chosen.** To bar every earlier key for a forgotten place would mend only the first case, and not a backup that replaces one which control still lists.

**Expected failures.** `test_an_offline_backup_at_a_forgotten_place_has_its_stolen_key_refused` and `test_a_second_offline_backup_that_is_stolen_from_one_place_is_a_new_theft`.
