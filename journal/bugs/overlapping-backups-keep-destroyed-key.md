# Two overlapping backups left a destroyed key in a folder that was called current

Script: `t5ops-overlapping_backups_keep_destroyed_key.py`. Found by a model-run test of the operator's tools.

**How it showed.** One `backup create` stalled before it wrote a key. The key was destroyed, a second run finished, and the first then wrote the key.

**Cause.** Nothing kept two runs apart, and control has one record for each folder.

**Fix.** A run locks the folder before it asks for control's state, and a second is refused. The first then finishes with its older state, so the folder is named as holding a destroyed key.
The lock is on the folder itself, so it leaves no file. Where the file system has no locks, the command says so and goes on.

**Not taken.** Waiting for the lock: a run that hangs on its medium would stop every later one in silence.

**Cost.** A run that fails early may leave an empty folder.

**Test.** `a_backup_is_refused_while_another_run_works_on_its_folder`. A first form stalled a real run on a named pipe, which the command does not wait on.
