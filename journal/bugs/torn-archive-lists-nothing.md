# One torn copy made an archive unreadable

Suspected from reading, and shown on real processes. It has no script.

**How it showed.** A chain in the archive ended within an entry, as after an interrupted `audit archive`. `audit list --archive` printed nothing.

**Cause.** A torn end counted as damage.

**Fix.** The command lists every sound entry, and then fails and names the chains. It does not exit 0, since it cannot tell an interrupted copy from an archive that has lost its end.

**Cost.** None.

**Test.** `an_archive_whose_last_copy_was_torn_is_listed_and_said_to_be_cut_short`. It fails without the fix and passes with it.
