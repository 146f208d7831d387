# The evidence of an incident

**Problem.** An order had no ticket number or time of the leak. `exposure` said `read: false` of objects that were read between the leak and the revocation, and saving a report's files took six commands.

**The cause of an order** is kept in the act of revocation, which the view has, so it outlasts a restore. A certificate is signed anew at each showing and attested by its digest, so the two new fields are left out where they are empty.

**`read`** now comes from the access log, with the audit's reads of chunks as a second source for its gaps. A version's id cannot tell two `null` versions apart, so each record has the version's time too.
Two tests expected null after the audit was archived or restored. The log outlasts both, so they now expect true:
`a_version_whose_read_is_in_an_archive_is_not_listed_as_unread` and `a_read_whose_entry_a_restore_has_lost_is_still_in_the_list_of_exposed_objects`.

**The folder.** A list of hashes alone could be made again by whoever changed a file, so a key node signs the list's hash with the exporter's name, and audits it. That vouches for no content:
the key node would have to read gigabytes again to do so.

**Not built.** Each job's own exposure list with a real hash in its certificate, and addenda for outstanding disks. A removed version's row names only the newest job, and is written only if that job exposed it.
Keeping older lists needs those rows for every kept job, and a rule for when they go.
