# A faulty backup key was refused as "not a Keyfall root key"

**Found by** a model-run test of the reports.

**How it showed.** A backup key that was saved with a note, or typed in with two spaces or a digit missing, got a message that asked for a root key.

**Cause.** Both kinds of key share a reader, whose errors named only one.

**Fix.** The caller says which kind it reads. The error names the line and the form, and never quotes the line. Any white space may follow the prefix.

**Test.** `a_backup_key_that_was_typed_in_again_is_read_or_refused_as_a_backup_key`.
