# The right backup key was called wrong

External script: `power-empty_key_files_block_backup`. Found by a model-run test of power cuts.

**How it showed.** A first backup that was killed, or met a full disk, left empty key files. Every later run said that the backup key opens no key.

**Cause.** Any folder with files, none of which opened, was taken for one under another key.

**Fix.** A file's name says which key sealed it. Only a name with another key's id now counts against the given one.

**Test.** `key_files_that_were_never_written_do_not_make_the_backup_key_wrong` failed before the fix and passes with it. The script holds.
