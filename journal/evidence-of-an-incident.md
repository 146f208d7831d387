# The evidence of an incident

**Problem.** An order had no ticket number or time of the leak. `exposure` said `read: false` of objects that were read between the leak and the revocation, and saving a report's files took six commands.

**The cause of an order** is kept in the act of revocation, which the view has, so it outlasts a restore. A certificate is signed anew at each showing and attested by its digest, so the two new fields are left out where they are empty.

**`read`** now comes from the access log, with the audit's reads of chunks as a second source for its gaps. A version's id cannot tell two `null` versions apart, so each record has the version's time too.
Two tests expected null after the audit was archived or restored. The log outlasts both, so they now expect true:
`a_version_whose_read_is_in_an_archive_is_not_listed_as_unread` and `a_read_whose_entry_a_restore_has_lost_is_still_in_the_list_of_exposed_objects`.

**The folder.** A list of hashes alone could be made again by whoever changed a file, so a key node signs the list's hash with the exporter's name, and audits it. That vouches for no content:
the key node would have to read gigabytes again to do so.

Each job's list [has hashes of its own](kept-exposure-lists.md) in the certificate.

**Addenda.** Control keeps the facts, and the voters sign them as they sign a certificate, under another context. One document that grows was rejected, since a saved copy would go out of date.
An addendum names its certificate by digest, because a restore can use a serial again.

A node's word counts only if it has run on no other disk since the destruction. That also refuses a disk that returns after a stand-in, which then needs an admin's word.
A node's name can stand for several disks over time, so the command first shows the certificates that it would add to. A responder may not attest, since a tenant's own staff can have that role.
