# `evidence verify` spoke for certificates that the attestation did not list

**Found by** a model that followed the manual as a new operator.

**How it showed.** The command said "no file rests on a former key node's word" of a folder with two certificates from after the attestation. `certificate verify` called the same certificates `NOT ATTESTED`.

**Cause.** The folder's check refused what former voters had signed, but dropped the answer to whether a file was listed.

**Fix.** It keeps that answer. The output counts the unlisted files, and `unattested` in the JSON names them.

**Test.** `a_folder_names_the_certificates_that_came_after_the_attestation`.
