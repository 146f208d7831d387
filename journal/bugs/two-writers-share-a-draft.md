# `admin-token add` failed beside the key node that it updated

Found by a test that failed once on an overloaded machine.

**How it showed.** `keyfall admin-token add` on a dev cluster said "cannot write admins.toml: No such file or directory".

**Cause.** The command and the key node both replace that file when a token changes. Both wrote `admins.toml.draft`, so one renamed the other's draft away. They could also have mixed their bytes.

**Fix.** A writer locks the draft, and checks that it still has that name. Drafts with names of their own would be left behind by crashes, and some hold keys.

**Test.** `writers_that_replace_one_file_at_once_all_succeed_and_mix_nothing` got the same error without the fix.
