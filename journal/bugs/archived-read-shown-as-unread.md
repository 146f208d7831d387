# `exposure` called a version unread once its read was archived

Suspected from reading, and shown on real processes. It has no script.

**How it showed.** `read` went from true to false after `audit archive`.

**Cause.** The command looks only at the entries on the key nodes.

**Fix.** If an archive has taken the entry of one of the job's revocations, `read` is null where it would be false, and the command says where to look.

**Test.** `a_version_whose_read_is_in_an_archive_is_not_listed_as_unread` fails without the fix and passes with it.
