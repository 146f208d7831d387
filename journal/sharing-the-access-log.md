# Sharing the access log among tenants

**Problem.** All tenants' records share a holder's files, and the oldest file went at the size limit. At 100 bytes a record, the largest tenant that Keyfall is sized for would cut everyone's 90 days to about six weeks, with no fault at all. With a limit of 64 KiB, a test lost a quiet tenant's record within a minute.

| Option | Verdict |
|---|---|
| An allowance for served requests | It drops the newest reads, and makes `read` null just when a thief is copying |
| A file for each tenant | 3,000 tenants would take up to 3,000 syncs for each batch, in place of one |
| An index of every section's size | About 170,000 files of up to 3,000 sections each: gigabytes of memory |
| Drop the heaviest tenant, however little it takes | Among 3,000 equal tenants, each file is rewritten 3,000 times |
| **Drop the oldest sections of the heaviest tenant, if they are a sixteenth of their file** | Chosen. At most 16 sizes for each file, and each rewrite frees a sixteenth or more |

A holder reads its files' heads only once it is over the limit. It puts a note in place of the dropped section, so the file still covers its time for the other tenants. Readers show the note as a gap, after trying the other copies, since each holder has its own limit.
A file with nothing but a note stays. Removing it would give a quiet tenant a gap, and turn its `read: false` into null.

Open files no longer count towards the limit. One of 4 MiB cannot be thinned, and would have pushed out every closed file of a small log. A holder has one for each gateway whose log it holds, so about three.

The strangers' section is never dropped. It has the attempts with every tenant's revoked keys, and allowances already bound it.

**Limits.** Over 16 equally busy tenants look like none, so the oldest files then go whole. So they do past a million files, which bounds the memory of the index, and when a rewrite fails for lack of space. None of this was measured at full size.

**Tests.** `a_tenants_flood_displaces_only_its_own_oldest_records`, `whole_files_go_if_no_tenant_takes_much_of_the_log` and `test_one_tenants_requests_do_not_push_anothers_records_out_of_the_log`.
The last now closes the flooded file by a restart, and waits until the flood's records are gone, so it does not depend on the machine's speed.
