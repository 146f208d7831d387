# From SeaweedFS, an older version became current

Found by a model-run test of the import.

**How it showed.** A key was written while versioning was suspended. Keyfall served the version before it, or a 404, and `--verify` exited 0.

**Cause.** SeaweedFS lists the null version as a key's oldest, and the import went by the listing's order alone.

**Fix.** The null version goes last if the source calls it the latest, and otherwise behind the versions with earlier dates.

**Not chosen.** Sorting every version by date. Some stores change a date along with a hold.

**Cost.** None. A null version that is not the latest still goes before others with the same listed date.

**Test.** `test_what_seaweedfs_took_under_suspended_versioning_is_current` failed before the fix.
