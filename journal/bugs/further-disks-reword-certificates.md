# Giving a node further disks reworded its old certificates

Found while making the stored cluster of format 5, which adds disks after its jobs.

**How it showed.** `audit verify --archive` called a sound archive misnamed. Every issued certificate named `storage-2/0` where it had named `storage-2`. Addenda and attestations go by a certificate's digest, which that changes.

**Cause.** A node's first disk gets a new name beside further ones, and certificates are worded from control's state each time that they are shown.

**Fix.** Control notes the last serial under the old name, and those certificates keep it. `certificate disk-destroyed` takes the name that the certificate has. An archive may have either name.

Storing the names in each certificate was not built, as it would cost a string for every disk in every one.

**Tests.** `a_certificate_stays_as_it_was_issued_when_a_node_gets_further_disks` failed before the change, and `this_release_makes_a_fixture_that_it_reads_back` failed for each of the two faults.
