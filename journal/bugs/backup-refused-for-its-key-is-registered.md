# A backup that was refused for its key was registered

A model-run test of the fixes to backups found it. It has no script in `repro/`.

**How it showed.** `backup create` refused to start a folder under an earlier release's backup key, which looks like a root key. Yet `backup list` had the empty folder, and the next certificate said that it held a destroyed key.

**The cause.** The command registers the place before it reads the key. That refusal was new, so plain use now reached it.

**The fix.** For a new folder, the command checks the key first. A run that fails later for another reason still leaves its place registered, since it may have written keys.

**The cost.** None.

**The test.** `test_another_voters_root_key_is_no_backup_key`.
