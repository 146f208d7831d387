# A copy of a named version onto itself undid tags

Found by a model-run test of the S3 clients.

**How it showed.** One client replaced the metadata of the latest version, by its id, while another tagged the key. The new version had the old tags.

**Cause.** A version's tags can change, though its bytes cannot. The first fix for [the null version](null-self-copy-undoes-write.md) guarded only that one.

**Fix.** The same condition now guards whichever version of its own key a copy names.

**Cost.** As for the null version.

**Test.** `a_copy_of_a_named_version_onto_itself_undoes_no_tags`. It fails without the fix and passes with it.
