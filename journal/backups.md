# What a backup of the key nodes is

**Problem.** Keys alone restore nothing if control is gone too: it holds the tenants, the placement groups and the
key states. And a backup is the one way in which a destroyed key can live on.

| Option | Why not, or why |
|---|---|
| Copy each voter's data directory and root key | Needs no code, but takes control back in time. Storage nodes would be given starts and epochs that they have had before, and a write's id must never repeat (rules 7 and 9) |
| Export everything through the admin API | An admin token would then be worth every tenant key |
| **Keys from a voter's own files, control's state from the API** | Chosen. It takes the same access as stealing the root key |

Only the last was built. A restore founds a new Raft group and feeds it the old state through the log, so voters
cannot start from different states. Revisions, starts and epochs jump to the time in milliseconds. A fixed jump was
the first thought, but restoring one backup twice would repeat it.

Refreshing a backup in place erases destroyed keys from it with the code that a key node uses.

**What went wrong.** The first test restored a backup taken before `key revoke --version 1`, and expected the data
back. It was gone: revoking makes a new active version, and the sweep had moved everything under it. So a backup
that predates a job is worthless for that tenant, and the manual says to refresh it after every change of keys.

**Not tested:** a restore after groups have moved or nodes were added since the backup.
