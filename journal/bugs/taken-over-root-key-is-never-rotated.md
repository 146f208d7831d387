# A root key file that was taken over could not be rotated

A model found it by reading the fix for [a shared root key file](leaver-erases-a-shared-root-key.md). It has no script.

**How it showed.** A new key node ran on a dead one's root key file. `root-key rotate` failed there even after the dead node's eviction.

**Cause.** Only a node itself removed its marker.

**Fix.** A member removes the markers of the key nodes that its view shows as evicted. If such a node runs again it leaves a new marker, and erases no file that has the member's.

**What failed on the way.** A reading of the fix found that it also removed the marker of an abandoned voter, whose disk may have the only file of a key. That marker now stays: `test_no_rotation_erases_the_root_key_of_an_abandoned_voter`.

**Cost.** After a rotation, the evicted node's key files no longer open under that file. It can still erase them.

**Test.** `test_a_key_node_rotates_a_root_key_file_that_it_took_over`.
